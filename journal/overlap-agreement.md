# When batches need an overlap home, and how clients agree on it

## Problem

[The documented transfer collapsed](bugs/recipe-splits-over-overlap-homes.md) because it went to overlap homes without need, and each client to another. No rule may depend on how an application names its keys.

## Method

An open loop in virtual time, with a round trip of 8 ms, 3 stores and 100 ranges. Customers pay 1,000 Zipf merchants, and one cashback wallet pays a seventeenth of the transfers. *Recipe* has a
balance and a counter for each wallet, at 1,600/s. *Total* has two additions instead. *Fee* is the recipe with a third wallet, one of 16, at 800/s. Each figure is one run, of the customers' p99.

| Option | Recipe | Total | Fee |
| --- | --- | --- | --- |
| The previous release | 10 s, on real processes | 10 s, on real processes | 1 client: 0.18 s after 4 s. 48 clients: 56 homes, and half of the rate |
| Ignore counters | The tester's patch | Not built: it cannot help | |
| Three keys of one role, and a client adopts the home of the oldest competitor | 48 clients: 0.2 s | 48 clients: 0.2 s, and 1.2 s soon after a stall | 1 client: a quarter of the rate, a regression |
| Also any three keys, if four other homes queue for one | | | 1 and 8 clients: one home, but 6 to 7 s, from [another loop](bugs/rows-of-earlier-attempts-abort-groups.md) |
| Without that loop | | | 1 and 8 clients: 0.17 s. 48 clients: 19 homes after 8 s, and 6.5 s |
| A hot key's leader remembers the lowest home, and clients look its route up | | 48 clients: 0.5 to 0.7 s after a stall, with an eighth of the batches at one overlap home | 48 clients: one home after 8 s, then 0.6 to 0.9 s; no call failed |

## The rule

- Keys of different roles (addition, counter, condition, write) are probably one entity's, so a slow batch forms a set with three contended keys of one role.
- Two entities form one too if four other homes queue for one of their keys. Each home then gets a fifth of the turns or less, and the wait exceeds a batch's second at its home.
- That also happens for a moment after a start or a stall, before the ranks are known. Without a further rule the recipe's set then lasted for ever. Such a set is therefore renewed only while over
  a quarter of its batches have two contended entities.
- A hot key's leader keeps the lowest overlap home that has requested the key in the last one to two seconds, and reports it with the rank. Reporting only a present competitor was too rare for many clients.

## What remains

Wallets with two additions still count as two entities each, so the payments between two hot ones use an overlap home. A workload whose batches mostly have two hot entities, as *fee*
does, has one home and so one store's capacity, and 48 clients need about 10 s to find it.
