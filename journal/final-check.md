# The last check of the promises

The product's code is that of `c8d797f7`. The testers were models, and the promises are numbered as in their list: B for the basic requirements, R replication, W writes, Q reads, S schema, L limits, C clients, F files, O operator and X security.

## What ran on that code

The machine had a load of 40 to 120, so no time target is judged.

| run | result |
| --- | --- |
| Every fault of `bin/tessera-bench faults` | No violation in 43,535 batches and 181,877 reads, and the end state was exact. |
| The core tester's recorder and checker | No violation in 38,923 requests. |
| An earlier tester's, with three rules brought up to date by us | No violation in 57,199 requests. |
| The operator tester's upgrades from both releases, under load, and their directories and backups | They held, in 13,374 batches and 742 exports. |
| The scripts of the 92 bugs of `7a438ea`, less the four large ones | 126 of 131 hold. |
| The four large ones | Three hold. `merge_patches_fill_heap` stops at its own allowance of disk, which [this release passes](bugs/spent-ballast-never-refills.md). |
| Simulation seeds 0 to 19,999 | They pass. |

| the other five | why |
| --- | --- |
| `late_update_wins` | Two of its four cases are the known issue `early-patch-dropped`. |
| `nginx_repeats_writes` | It could not catch its race. `proxy-repeats-write` is a known issue. |
| `k27_cut_export_looks_whole` | The export is refused with 400, which the script counts as cut. |
| `http_small_things` | It expects puts to be applied after their client has closed its side, which is [now refused](bugs/late-request-applied.md). |
| `large_write_stalls` | A change took 1.2 s to be searchable, against a limit of 1 s. On `5998b6da`, with less load, it took 0.57 s. |

## The bugs

Each of the 92 has a `bug-NAME.md`. Of those, `early-patch-dropped`, `proxy-repeats-write`, `proxy-rewrites-id` and `mixed-releases-differ` are narrowed and still open. The others are fixed as their scripts show them.
What testers found beside them is fixed, or is in the README's known issues.

## The promises

The opening testers ran `5998b6da` or `7fd6a3b9`, so "held" is from those and from the runs above. Many held only in the part that one machine can show.

| broken | by |
| --- | --- |
| B1, R1, O6, O10 | `cut-off-group-looks-stopped`, `unnamed-group-is-passed`, `old-node-rewrites-lost-record`, `old-init-begins-empty-history`. Each needs a forced recovery or the loss of the coordinators' data. |
| B5, R5, S12 | `lowered-lag-limit` |
| B9 | `filter-scan-holds-writes` |
| R7 | `unheard-use-not-counted`, `copied-node-lacks-leased-snapshot` |
| R21 | `clock-step-stops-cluster` |
| R28, R29 | `full-disk-stops-expiry`, `restart-before-quota-takeover` |
| C11, C12 | `late-through-haproxy`, `proxy-repeats-write`, `proxy-rewrites-id` |
| W12, W15 | `early-patch-dropped` |
| Q1, O12, O18 | `mixed-releases-differ`, during an upgrade |
| Q32 | `highlights-time-out` |
| F11 | `export-past-held-share` |
| O8 | A node that the coordinators have lost [is called missing](bugs/remove-takes-running-node.md). |
| O15 | `restore-below-forced-epoch` |

| | promises |
| --- | --- |
| Broken for a tester, then mended, and the tester's script holds | C1, C3, C4, C6, C8, C10, F1 to F3, F7, F8, Q35, Q36, O9, O11, S10 |
| The manual was corrected | L5, F10 |
| Held, in whole or in part | B2 to B4, B6, B8, B11; R2 to R4, R6, R8 to R12, R14, R15, R17 to R20, R22 to R25, R27, R30 to R32, R34, R35; W1 to W7, W10, W11, W13, W14, W16 to W22; Q2 to Q10, Q13, Q14, Q16 to Q18, Q20, Q22, Q24 to Q27, Q33, Q34, Q38, Q40; S1 to S9, S11; L1 to L4, L6 to L15; C2, C5, C7, C9; F5, F6, F9; O1 to O5, O13, O14, O17, O19, O23, O24; X1 to X10, X12, X13 |
| Not checked by these testers | B7, B10; R13, R16, R26, R33, R36; W8, W9; Q11, Q12, Q15, Q19, Q21, Q23, Q28 to Q31, Q37, Q39; F4, F12; O7, O16, O20 to O22, O25; X11 |

## What this check lacks

- No tester tried the last five changes: the token after a salvage, the second rule for joined headers, the wider rejection of printed lists, `remove`, and the guard of analysis 1. Nor did one try the ballast under quotas.
- Six of the nine models started over an hour late, so the core had 16 minutes of testing and the fixes about as much.
- `Operation.restore` is one batch, so a listing with more versions than a batch holds is refused. `--split` and `--null` were not checked for held values.
