# Each fault's times at `c2455d2`

Every cell is 20 faults, given as median / worst. [The manual](fault-runs.md#figures) has the method.

## Write gap, in seconds

| kind | primary | standby | relay | coordinator |
| --- | --- | --- | --- | --- |
| `kill` | 0.45 / 0.59 | 0.05 / 0.07 | 0.05 / 0.10 | 0.03 / 0.07 |
| `pause` | 2.05 / 2.24 | 0.08 / 0.11 | 0.08 / 0.12 | 0.04 / 0.07 |
| `partition` | 2.07 / 2.35 | 0.08 / 0.12 | 0.08 / 0.10 | 0.04 / 0.05 |
| `one-way` | 2.06 / 2.43 | 0.08 / 0.10 | 0.08 / 0.10 | 0.04 / 0.07 |
| `firewall` | 2.06 / 2.40 | 0.08 / 0.12 | 0.08 / 0.11 | 0.03 / 0.07 |
| `slow-link` | 0.70 / 2.19 | 0.08 / 0.21 | 0.08 / 0.08 | 0.03 / 0.05 |
| `wipe` | 0.49 / 0.88 | 0.05 / 0.07 | 0.05 / 0.09 | 0.03 / 0.05 |
| `old-disk` | 0.47 / 0.65 | 0.05 / 0.07 | 0.05 / 0.08 | 0.03 / 0.06 |
| `flip` | 0.29 / 0.59 | 0.06 / 0.15 | 0.06 / 0.12 |  |
| `flip-at-rest` | 0.52 / 0.94 | 0.06 / 0.32 | 0.06 / 0.38 | 0.03 / 0.05 |
| `full-disk` | 3.09 / 4.16 | 0.04 / 0.05 | 0.04 / 0.07 | 0.88 / 1.24 |
| `clock-jump` | 0.04 / 0.08 | 0.04 / 0.07 | 0.04 / 0.06 | 0.03 / 0.05 |
| `during-takeover` | 6.11 / 8.74 | 7.12 / 9.35 | 0.42 / 0.77 | 0.88 / 1.09 |
| `during-copy` | 0.47 / 0.71 | 0.05 / 0.08 | 0.05 / 0.06 | 0.03 / 0.07 |
| `during-export` | 0.49 / 0.61 | 0.05 / 0.07 | 0.05 / 0.09 |  |

The fault takes even the [headroom](../manual-0.5.0/formats/store.md#a-full-disk), so a primary takes no write, not even a delete, until it ends. It ends before a handover is due. The gap for a coordinator's is that of the handovers
that make it write.

## Time to heal, in seconds

| kind | primary | standby | relay | coordinator |
| --- | --- | --- | --- | --- |
| `kill` | 2.4 / 4.0 | 2.3 / 3.7 | 2.1 / 3.2 | 1.1 / 1.6 |
| `pause` | 0.2 / 0.5 | 0.2 / 0.5 | 0.2 / 0.7 | 0.3 / 2.5 |
| `partition` | 0.7 / 2.1 | 0.7 / 2.2 | 1.1 / 2.6 | 1.9 / 9.2 |
| `one-way` | 0.6 / 2.2 | 0.8 / 1.4 | 1.0 / 2.8 | 1.7 / 6.9 |
| `firewall` | 0.7 / 1.2 | 0.9 / 1.4 | 0.9 / 1.4 | 1.4 / 6.7 |
| `slow-link` | 0.2 / 1.2 | 0.7 / 2.4 | 0.9 / 6.1 | 1.3 / 3.1 |
| `wipe` | 2.2 / 5.0 | 2.2 / 3.6 | 2.2 / 3.8 | 1.1 / 2.0 |
| `old-disk` | 2.4 / 3.7 | 2.4 / 4.5 | 2.3 / 6.3 | 1.2 / 2.2 |
| `flip` | 1.2 / 3.1 | 1.7 / 5.4 | 1.5 / 5.0 |  |
| `flip-at-rest` | 2.4 / 6.9 | 2.6 / 5.7 | 1.9 / 6.6 | 0.1 / 0.7 |
| `full-disk` | 0.1 / 0.4 | 0.2 / 0.4 | 0.2 / 0.4 | 1.1 / 1.7 |
| `clock-jump` | 0.2 / 0.2 | 0.1 / 0.2 | 0.1 / 0.2 | 0.1 / 0.2 |
| `during-takeover` | 3.0 / 5.5 | 3.8 / 6.4 | 2.7 / 5.2 | 2.4 / 4.1 |
| `during-copy` | 2.4 / 3.5 | 2.4 / 4.3 | 2.3 / 4.7 | 1.1 / 1.5 |
| `during-export` | 2.3 / 3.5 | 2.3 / 4.0 | 2.2 / 4.1 |  |
