# `für s24` kept its stop word among mixed languages

**Found by** the model that mended [an empty German field](empty-german-field.md), which left it open.

**How it showed.** Where text fields differ in language, `für s24` missed the German "Hülle S24" as soon as some listing had both words.

**Cause.** A neighbour's stem stands for a stop word, since only a field of that language has it. A word with a digit has no stem.

| option | verdict |
| --- | --- |
| Store each code behind its language's mark | Not built. Every shop with a language would hold its codes twice, for the sake of those that mix languages. |
| **Look the code up in the lists of that language's fields** | Taken. It stores nothing, and needs `index_by_field`, which is the default where fields name two languages. |

**Test.** `ChosenFieldsTest.aStopWordIsLeftOutBesideACodeInItsLanguage`.

**Cost.** One more list for each field of the language, in a query with such a stop word beside a code.

**What is left.** None of these was attempted.

- Without `index_by_field` the stop word stays, as it does beside a code that is still being typed.
- A synonym with no stem counts in any field. Confining it by these lists would lose its other spellings, such as "PS 5".
- A shop whose text is all German leaves "die" out for its brands too. That adds matches, and takes none away.
- [A part of a title with a hyphen](minus-in-finnish-title.md) cannot be told from a minus sign.
