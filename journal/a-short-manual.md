# A manual that a newcomer reads

The manual of 0.5.0 had 83,000 words in 36 pages. Two models that tried Tessera as newcomers found it exact, and hard to begin with. Rare cases came before common ones, sentences held several rules
in private words, and there was no tutorial. The README's figures stopped at 0.2.0, and the archive's copy asked for Maven and named scripts that the archive lacks.

## Where the text came from

| option | verdict |
| --- | --- |
| Cut today's pages down | Not tried. They had been squeezed for five releases, which is how they came by their private words. |
| Take [the short manual](unreleased/shortening-the-manual.md) of `58ce59d5` as it is | No. It describes a build that was never released. |
| Take it, and read each page against that of 0.5.0 | **Chosen.** It had 26,400 words, and the result has about 28,000. |

We had guessed that removing the unbuilt features and adding the new ones would do. But 0.5.0 had also reversed statements that looked harmless, and these would have been lies:

- After a power cut, three nodes of four no longer go on without the fourth.
- The Kafka sink's default version is a timestamp and not an offset, so a whole procedure for moving keys had to go.
- `backup take` checks the objects that it reuses, and a node that has just joined serves older snapshots.
- A partition's loss needs no backup, and `--new-cluster` works with partitions.

## What did not fit

30,000 words cannot hold every timer and rare case. Deleting them would have left old promises unwritten, and broken the journal's links to their sections.
So the pages of 0.5.0 are [kept whole](manual-0.5.0/README.md), and the changelog says that their rare cases stand unless it lists a change. Nothing updates them, and their name says so.
The unreleased build had kept such rules in a folder that looked current.

## Limits and bugs

Seven of the README's known issues are losses or wrong answers that no change can prevent, such as a write whose every disk is rolled back. They hid the bugs that can be fixed.
Each is now stated once, beside its feature, and `known-issues/limits.txt` keeps its script.
We first counted `minus-in-finnish-title` as an eighth, but [it was fixed](bugs/minus-in-finnish-title.md).

## The archive's README

A second README would have had to repeat the limits and the known issues, and would drift. The build instead drops one section, "From source", and `ReleaseIT` checks that every path which the rest names is in the archive.

## Trying it

A model ran the examples of the pages on requests against the archive, with the spellings, limits and metrics that they name, and then a re-index, a restore into partitions and a forced recovery.
One sentence was untrue: `recover` does not wait 33 s if the old primary answers. Shortening had dropped that condition, so other exceptions may have been lost in the same way. The steps for systemd were not run.

## What keeps it so

`ManualTest` holds the manual under 30,000 words and checks its links. `TutorialIT` runs the tutorial and the README's example, and compares the answers with those shown.
No test makes the journal's index complete.
