# A suggestion led to an empty page

**Found by** two models, working as testers of 0.6.0.

**How it showed.** With a rule that adds `stock > 0` to searches for "kettle", `ket` suggested `kettle` though every kettle was sold out.

**Cause.** A hit was tried against its suggestion's words, but not against the rules that those set off.

**Fix.** `SuggestedQueries` gives each suggestion the filters of its rules, unless the search has `"rules": false`.

That alone would have leaked. A key that may not read `stock` would learn from the suggestions whether a kettle is in stock. So `KeyRestriction` notes the key's fields in the search, and a suggestion whose rule names another field is never made. Its search would be refused anyway.

**Test.** `RulesTest.aSuggestionPassesTheRulesThatItSetsOff`, and the oracle's random searches.

**Cost.** One look-up of rules for each different suggestion, and only if rules are stored.
