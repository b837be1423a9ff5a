# From the model to a running protocol

The rules for commit, changing standbys and takeover came model-checked. A model lets any node do anything at any time, so it
says nothing about *when* to act, and it has a toy log with no files, no reclaim point and no copies. This is what we had to
decide beyond it, and what we got wrong.

## Decisions

**The child drives, and always resubscribes from its committed position.** Raft's leader probes backwards for the point where two
logs agree. Here a child already knows one: everything it has committed. Its uncommitted tail is a few records, so sending that
again costs nothing, and the parent keeps no state that matters. Any gap, restart or new epoch is handled the same way, by a new
subscription. Relays, standbys and a claimant adopting a log all use this one mechanism.

**A record is appended only once its file is here.** The alternative was to append, and to track a second position up to which
the log is "complete". That position would have had to be right in acknowledgements, fence replies, relaying and recovery. Holding
the record back makes every log complete by construction. The cost is that a replica which missed a copy-ahead stalls until it has
the file.

**Freshness is carried as a token, not a log position.** A position means nothing to a node whose history a forced recovery gave
up; it could be past the position and think itself fresh. A token names its epoch, so a vouch is valid from any node.

**Activation is a change of standbys from nobody.** One class (`Standbys`) holds the rule "count only those in both groups until the
outcome is known", and the first group of an epoch needs no second copy of it. Every attempt starts with a read, so that a
coordinator which is simply down leaves no change in doubt.

**Silence is 1.5 s, or 0.3 s after a closed connection.** One threshold could not serve both targets: writes back within a second of
a kill, and no takeover for a long collection pause. A killed process closes its sockets and a paused one does not. The hint only
shortens the wait; the others must still agree, and a live primary that answers the poll vetoes it.

**Damage costs the whole log.** A node that finds one bad block gives up its log and its identity, keeps the files that verify, and
copies the rest. Fetching just that file would keep more redundancy, but it needs a state in which a node has records whose files it
lacks. Giving up is the "empty disk" case, which the model already covers.

**The tree only ranks parents.** Each node computes a heap of degree 4 from the registry, probes the candidates that rank above its
parent, and moves only to one that has just answered in good health. Nodes need not agree on the tree, so nobody has to publish it.
Degree 4 is a guess: it gives 13 nodes two levels and 1,000 five. It has not been measured against others.

**A copy is paced by its window**, eight chunks of 512 KiB. We suspected that those 4 MiB, queued on the same link as the log,
made the tail of acknowledgements, and tried three chunks of 256 KiB. With 12 replicas on separate machines at 60,000 updates/s it was
worse: acknowledgement p99 went from 99 to 414 ms and searchable p99 from 262 to 529 ms, and some writes were refused. That is one run
of each, on different primaries. Our guess is that slower copies held merges back. The large window stayed.

## What we got wrong

None of these is in the model's rules. Each was found by a test, and has a regression scenario unless it says otherwise.

| mistake | effect | found by |
| --- | --- | --- |
| A restarted standby knows less to be committed than it holds. Declined by a parent that had reclaimed further, it installed an image from *inside* its own log. | A committed record left on one disk. With one old disk more, a lost write. | simulation, 1 seed in 10,000 |
| A repeated question kept its id, and its first sending time was forgotten after 256 others. | A confirmation that had waited 13 s in a socket was dated anew, and a deposed primary served stale reads. | reading, then a scenario |
| "Ask every node" began its timer with the fencing, and could run before the registry had been read. | It asked nobody. | a scenario |
| A stuck parent was shunned by name. | Its next incarnation's invitations were ignored for ever. | simulation, 2% of seeds |
| A replica waited for a file that its parent had reclaimed, while heartbeats kept the stream alive. | It never served again. | simulation |
| While evidence was lacking nobody re-read the record. | Nodes waited for a group that had been replaced. | simulation, 1 seed in 8,000 |
| A subscription counted as lost after 200 ms. | A replica 300 ms away never got the log. | a scenario |
| A leaf kept a "connection closed" hint about the primary, from which it never hears. | It refused its clients' writes for good. | a scenario |
| Both standbys could be replaced at once for better zones. | With the coordinators down, nobody counted. | a scenario |
| A new group did not count as a sign of life. | On a loaded machine, 2 of 12 new primaries were deposed before their first vouch. No scenario. | real processes |
| A child went back to a relay that had just been copied. | It was copied too, and so on down the tree. | real processes |
| Only the log's connection was watched. | A replica whose connection for files stayed broken kept its parent, and stopped serving. | reading, then a scenario |
| A claim counted as headway before it had landed. | A node that could not write the record vetoed every takeover. | a scenario |
| Pins were reported once, to the parent of the moment. | A page read just as its relay died expired before its lease. | a scenario |
| A child counted as level whenever it reached a goal, however long ago that goal was set. | At the network's limit, a standby that was far behind was listed and dropped every few seconds. No scenario. | separate machines |
| A primary whose sync hangs still vouches. | Writes stopped, and nobody took over. | reading |
| Replicas got three times the first standby's time to copy a merge ahead. | With 13 nodes on one busy disk, the second level fell 7 s behind. We took that for missed copies, without proving it, and made it eight times. No scenario. | the first soak |

The pattern: two of these could give a wrong answer or lose a write inside the fault model, and both lay where the model has
nothing (images, and timestamps that are forgotten). The rest stalled. Most of those were a timeout standing in for an ordering.
