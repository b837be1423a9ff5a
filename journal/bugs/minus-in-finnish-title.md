# A pasted Finnish title ruled out its own listing

**Found by** a model, working as a tester.

**Cause.** Finnish joins a name of several words to a noun by a space and a hyphen. So "Galaxy S24 -puhelin" is a phone, while a shopper's `galaxy s24 -kuori` wants no cases. The two have one form.

**Why 0.5.0 made no fix.** The catalogue could decide, as it does for an id: the hyphen would be text if some listing has just that text. But "Galaxy S24 -kuori" is the title of every case, so the minus sign would stop working exactly where it is needed.

**What that missed.** It assumed that the hyphen has one meaning for the whole search. It can be decided for each listing: the minus sign stays, and spares only a listing of which some value is the whole `q`, spaces aside.
Case counts, which tells most pasted text from typed text. So `galaxy s24 -kuori` still rules out every case, and `Galaxy S24 -kuori` all but those with just that title. This holds in any language.

**Cost.** A minus sign's verdicts are cached by its word. They now also depend on `q`, so two queries share none. A `q` with no capital is therefore left as it was, and only one with a capital pays.
A second condition for the title was dropped on reading: it would read each ruled-out listing twice.

**What still stands.** A part of a title, or a title with no capital, cannot be told from a minus sign. The pasted title also finds only its own listing among the phones.

**Tests.** `PastedTitlesTest`, which failed before, and the script in `known-issues`.

## Titles with no capital

A model, working as a tester, pasted the 34 real titles with such a hyphen or a quotation mark, and 28 did not find their listing. Their feeds are in small letters, as in "6 -shelf storage cabinet". Japanese and Korean have no capitals at all.
So every `q` now spares a listing with just its text. Two queries with the same minus word therefore share no verdicts, though a repeated query keeps its own. That cost was not measured; about one page in a hundred of `bazaar` has a minus sign.
