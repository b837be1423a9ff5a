# Synonyms missed a part's stem, and both characters of a run of two

**Found by.** The models that wrote the earlier fixes left both. Another showed them on 0.4.0.

**How it showed.** Under handtuch/frottier, `badehandtücher` missed "Bade Frottier". With a rule for each character, `猫碗` missed "ねこ bowl".

**Causes.** A part was looked up only as written, and had no stems in the listing either. A run of two is one word, and a synonym of one character needed the other character itself.

**Fix.** A part goes through the same graph of spellings as a query, with its stems. `PairSynonyms` gives a run of two one more form: any synonym of the first character with any of the second.
Listing the pairs was simpler, but gives 10,000 phrases for one run and overflows a cursor. Longer runs had no such gap. Both begin at the rise of the formats.

**Test.** `ComposedWordsTest`. The oracle lists the pairs.

**Cost.** With rules and a language, both parts of every cut of a word are stemmed. That was not timed.

**Left.** Without German as a language, a rule that is written `kopfhoerer` does not apply to the part of `funkkopfhörer`. The other way round it now does, and without a language that change refuses no `newest` cursor across the rise.
