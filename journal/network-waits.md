# The waits of a transfer on 60 stores

## Questions that one machine cannot answer

A packet costs almost nothing on one machine, and 55 to 90 µs between the available separate ones. The [earlier table](time-breakdown.md) gave the client's two requests only by subtraction.
The waits depend on the number of peers of each process, so they need the full size: 60 stores, 48 clients and 3 meta members.

1. At 80,000 transfers/s, how long is each wait of a transfer and of a read, and how much of it is pacing?
2. Which pacing points can go without overloading the machines with packets, at 80,000/s, at 160,000/s and at saturation?
3. With the fixes for overloads and failovers, do the faults of docs/scaling.md delay any call by over 2 s, and does the backlog after a power loss drain?
