# A suggestion did not begin with what was typed

`suggestion-is-no-completion`. **Found by** a model that tried the product as a marketplace would.

**How it showed.** `dres` suggested `dre`. Likewise `shoes` suggested `shoe`, and `plant` suggested `plate` in a shop with few plants.

**Cause.** A hit suggested the first word of its headline that matched the unfinished word in any way: as a completion, as its singular, or with a typo. We first took `dre` for a typo, but it is the singular of `dres`, so it was an exact match.

**Fix.** A suggestion begins with `corrected` if the answer has that, and else with `q`. A hit with the word as typed offers only a completion, so "Dre dresser" gives `dresser`.
A word that is only the typed one cut short is never offered, even as a correction.

| option | outcome |
| --- | --- |
| Only what begins with the typed letters | `haedph` would suggest nothing. Not built. |
| Any typo, if no hit has a completion | A list of unrelated words, which a search box cannot show as completions. Not built. |
| **What begins with the page's one spelling** | Ships. If the correction is a plural, its singular is not suggested. |

**Tests.** Four in `SuggestionsTest`, with one partition and three.
