# A rule took the shopper's centre

**Found by** a model that [tested stored rules](rules-together-refuse-searches.md), before their release.

**How it showed.** A rule kept `chair` to 400 km around the shop. A search that sorted by the distance from its shopper then got 400, for having two centres.
Mending it showed two more of the kind. A centre in `scope` gave way to the rule's without a word, and a rule's filter used up the search's 500 conditions, 10,000 values and 16 levels.

**Cause.** A rule's filter was appended to the search's own `$and`, after which nothing could tell them apart.

| option | verdict |
| --- | --- |
| Refuse `near` in a rule | It is a fair thing to want, and leaves the limits shared. |
| Put it in `scope` | That may have a centre too, and a scope hides listings from `explain` and suggestions. |
| Keep each rule's filter apart | Chosen, as for [a key's scope](../../docs/security.md). |

**Fix.** The node replaces the search's `rules` with the list of their filters, which no client or preset may send. Each has the limits to itself.
Distances count from the search's centre. If it names none, or two, the first rule with one gives it, so that a rule's own ramp never gets a search refused.

**Tests.** `OwnRankingTest.aRuleLeavesTheShopperTheirCentre` and `eachRulesFilterHasTheLimitsToItself` failed before.

**Left on purpose.** A key with `fields` is refused a search whose rule names another field. To skip the rule would show what the shop wants hidden, and to apply it would tell of that field.
