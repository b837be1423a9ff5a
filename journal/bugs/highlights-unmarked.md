# Some hits had no mark

**Found by** the search tester and the tester who played a new user, both models.

| how it showed | cause | fix |
| --- | --- | --- |
| A long value with one early space was marked only up to it | The cut went back to the last space | The text is read 200 characters past the limit, and marks end at the limit |
| A word at character 6,800, after emoji | UTF-16 units were counted | Code points are |
| `.177`, `27"`, `C#`, `Caf&eacute;` | Only runs from a word to a word were tried | Runs are also tried with the punctuation that they touch, and an entity is a piece |
| A word of more than eight entities or tags | No run was long enough | A word that the value has, and that no run gives, is found by halving from both ends |
| `rainjacket`, with its halves in two fields | One value had to have the whole phrase | The listing must, and the index is asked |

The fourth row is the general one: whatever a new rule of analysis joins, its first occurrence gets a mark.

**Tests.** Twelve cases of `RelevanceTest` failed before.

**Cost.** Up to five times as many runs are analysed, for a word that no single piece gives. Not measured.
