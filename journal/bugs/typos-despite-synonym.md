# A word that a rule answered still got typos

`typos-despite-synonym`. **Found by** a model that tried what users of other engines had reported.

**How it showed.** Under pants/trousers, with twelve trousers, `pants` also found plants. They counted in the total, and led a sort by price. `blue pants` likewise found all that was blue.

**Cause.** [An earlier fix](synonyms-lose-spellings.md) promised that a new rule takes no match away. So typos and given-up words were decided by a second search, without the rules. But what that promise kept were the wrong matches.

| option | outcome |
| --- | --- |
| Count synonyms for typos only | Under the preset "Blue plants" comes back for `blue pants`, as a listing that lacks a word. Not built. |
| No typos for any word of a rule | A rule whose synonym is not in stock would switch them off. Not built. |
| **A synonym counts as the word itself, in every count** | Ships. The second search and its plans are gone. |

That leaves `red pants` in a shop with no red trousers, which has few matches however they are counted. So a word to which a rule applies gets no typos if ten listings have it or a synonym.
Nor do its synonyms get any, and it is not taken for a slip for another rule's word, as `pants` was for plants/greenery.

**What failed.** `sofa` still found "Soft toy" once a couch had made the word known. A mutual rule gives the word as its own synonym, and that got typos because no listing had it. A synonym's word that is also in the query now gets none of its own.

**Left.** A rule of several words applies despite typos if any of them may be a slip, even if the slip that it needs is in another.

**Tests.** `WhenTyposCountTest`, with one partition and three. Two tests of `NoHitIsLostTest` asserted the old promise. One now shows both sides of the tenth match, and the other that no rule takes away an exact or guessed match.
