# Synonyms that change at one snapshot

## The problem

An answer is a function of the request and the snapshot. Synonyms change answers, so they must be part of the snapshot. Otherwise two
replicas would differ for a moment, and a cursor or a resumed export would change its matches half-way.

## Options

All but the one that ships were reasoned about, not built.

| option | outcome |
| --- | --- |
| A file on each node, or a record in ZooKeeper | Each node would change at its own moment, and an old snapshot would get new rules. |
| Add the synonyms to listings as they are indexed | Free to search. But a change rewrites and ships the whole index, and only the end of that could be one snapshot. |
| Send the rules with each request | Pure, but every client has to carry them. |
| **Widen the query, by rules in a `CONFIG` record that takes a seq** | Ships (`64c0a85`). |

The record takes a seq so that the old and the new rules have different snapshots' names. Failover, checkpoints, copies and backups
already carried the configuration, so none needed a way of its own.

## Choices within that

- **No idempotency key.** Sending the rules in force changes nothing. That leaves a try that timed out and arrives after a *later*
  change, which would undo it. `if_since` refuses that one (`SynonymsTest`).
- **A synonym of a phrase stands in for each of its words.** The index has no positions, so there is no graph of phrases to match.
  Each word stays one clause with several ways to hold it, and so prefixes, typos and `most` needed nothing new. The price: "tv stand"
  as a synonym is found in a listing that has both words anywhere.
- **On by default.** Rules that apply only to requests that ask would need a change in every client. A cluster with no rules answers
  as before, and a query with no rule's first word takes the plain path after one set look-up a word.
- **Not chained**, so that what a phrase finds can be read off the rules that name it.

## How it is checked

| where | what |
| --- | --- |
| Simulator | Rules change amid faults. `OneThesaurus` requires every node to have the same rules at each snapshot, and the oracle judges the searches. |
| Soak and fault runs | New rules every 5 s, over the catalogue's words. |
| `RandomRequestsIT` | Random rules under random searches, cursors and exports, on every node. |
| `BackupIT` | A restored cluster has the rules and applies them. |

The last two were added when we went through the promises and found that nothing restored a backup with rules in it. They found no fault.
Nor did a trial on the Amazon and Google listings, in which "ms office" went from 6 matches to 93 on all three nodes, stayed 6 at the
snapshot before, and stayed 93 through a killed primary, a restart and a restore.
