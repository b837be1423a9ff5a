# Long descriptions on a full link

**Problem.** With descriptions of 2 KB an update ships about 1,000 bytes of log and 1,000 to 2,400 of merges' files, to each child. For three standbys at 60,000 a second that is 370 to 610 MB/s, and the link is to carry 300.

| option | bytes an update from the primary | |
| --- | --- | --- |
| Before | 6,100 or more | |
| Deflate the files | about 5,300 | Reasoned, from a gain of 26% on their lists. Too little, and it costs the primary's processor. |
| Merge far less while files wait | about 4,600 | Reasoned. Searches would meet some sixty segments for as long as the feed lasts. |
| Relay the log too | 2,000 or more | Every commit would take a second hop. |
| **Send each file once, and let the standbys pass it on** | 4,000 or more | Built, as `SiblingSources`. |

A file's checksum names the standby that fetches it from the primary. The others ask that one until it has it, with the messages that a relay already answers, so the wire format is unchanged.
A second hop keeps a merge's inputs for longer. So a child shares only once a file has been late, and then for ten minutes.

One run each, on four shared cores, with the rate and the link both scaled by 2/15:

    LINK_MB=40 experiments/feeds.sh long --listings=200000 --updates=8000 --searches=0 --warm-up=30s --duration=25s

| | before | a patient first build | an impatient one | as it is |
| --- | --- | --- | --- | --- |
| Updates taken a second, of 8,000 | 5,400 | 7,550 | 5,990 | 7,030 |
| Searchable, p99 ms | 1,230 | 758 | 1,410 | 1,340 |
| Segments | 85 | 60 | 72 | 63 |
| First load, s | 81 | 63 | 81 | 71 |

The last run shared its cores with tests too.

So **the target is still missed** at this scale. The log's three copies are most of what is left. Two thirds of the listings in it come from patches, and their text is already on the replicas.

## Wrong at first

- **Sharing began at nine waiting files.** In the simulator that never happened on a link of half the need, since merges that wait take more inputs each. It now goes by how late a file is.
- **A sibling had 1 s to answer and 3 s to get a file.** Merges pile up faster than that. A standby that sent no files then cost 17 refused batches, against none without sharing, and one that got none 182 against 108.
  The impatient build gave it 0.3 s to answer, and 0.5 s for a small file unless it is delivering others. The first case then cost none.
- **That lost nearly all of the gain.** On a full link the sibling is late for the primary's fault, so all gave each other up, and did so again the moment that they tried anew.
  A sibling now gets its 3 s while this node's own files from the primary are late, and a new try starts the clock again.
