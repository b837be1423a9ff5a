# An unused German field changed what English queries matched

**Found by** a model that played a marketplace. Once a German field was added, `die cutter` put "Pizza cutter" first.

**Cause.** A query is read once for all fields, by all the schema's languages. Stems were safe, since each is marked with its language, and so were the guesses made from them. Reading every use of the languages gave three leaks.

| leak | fix |
| --- | --- |
| A stop word of any field was left out for all. | It is left out only if every text field has it. Otherwise it counts, and a neighbour's stem in that language stands for it too. |
| A stem led to a synonym rule, whose words were then sought in every field. `corner` has the German stem of "corn", and so found English maize. | Such a synonym is sought by its stems in that language. |
| Danish "og" made the hyphen of `jordan og -kids` text. | It is a minus sign in the fields of other languages. |

**Options for the stop words.**

| option | outcome |
| --- | --- |
| Leave out only those that all fields share | Dropped on reading. With one English field, `hülle für iphone` would find only listings with "für". |
| Excuse a listing that has any German text | Dropped. It needs a new stored word, and a listing in two languages would lose its English "die". |
| Ask each language's fields separately | Dropped. The lists do not say which field has a word, and a match may span fields. |
| Let a neighbour's stem stand for the stop word | Chosen. It needs no re-index, and is one more alternative, which the planner, the synonyms and the oracle already know. |

So `~de0schuh` satisfies both words of `die schuhe`, and only a German field has it. An unfinished neighbour gives the start of a stem.

**What is left.** These need lists by field.

- With mixed languages, a stop word with no stem beside it, as in `für s24`, is given up only if no listing has every word. And under `most`, a German listing may match last by "für" alone, which [has since been mended](stop-word-matches-alone.md).
  Matching every schema that way would make the rule uniform, but would give German shops those two faults, and a further list to read.
- A keyword has no language. In a shop whose text fields are all German, "die" is left out for its brands too.
- A synonym that has no stem, such as `ps5`, cannot be confined.

**Real text.** With an empty field in each of the 14 languages, the first ten hits of WANDS's 320 labelled queries are the same as without, under six kinds of request.

**Tests.** `FieldLanguagesTest`, where 7 of 12 cases failed before; the others guard German fields. `WordsByFieldTest` relied on the leak, with Dutch in a field of no language, and now has it in the Dutch one.
