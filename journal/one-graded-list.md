# One graded list for each segment

## The problem

[The executor's pieces](the-pieces-together.md) gave 1.13 times on the real shop's traffic, where the aim was 2.5. That entry blamed the general structure: plans, clauses and levels for each of some twenty segments.

## What was built

A segment's matches are one list of docs and grades (`GradedDocs`), with steps that say down to which grade each range of docs is known. It replaces a level for each number of missing words, what a page had found beyond those, and the tiers of whole words and headlines.
