# A store's CPU time for each entry

## Problem

On 60 stores with 400 replicas each, a transfer with its reads cost 830 to 1,030 us of server CPU, against 260 on three stores. Almost
nothing is batched there: each entry and each message belongs to another group, whose memory is cold. Package raft took a tenth of the profile.
