# The client's own table of names overflowed

**Found by** the second clients tester, a model. With some thousand attribute names of one shape, 47 of 129 pages threw Jackson's `StreamConstraintsException`.

**Cause, fix and cost** are those of [the nodes' table](shared-name-table.md): the client's parser keeps no table of names either.

**Test.** The tester's script, in which 0 of 160 pages throw.
