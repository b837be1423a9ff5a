# The tags of escaped HTML were words

**Found by** a model, working as a tester from other people's reports. OpenCart stores `&lt;table&gt;`, so a delete by `table` took a shirt with a size table, and `café` missed "Caf&amp;eacute;".

**Cause.** HTML was parsed once. That is what a browser would show, but these shops read the entities first.

**Fix.** Under analysis 6, `EscapedHtml` reads the entities of a text without tags for as long as the result is HTML, up to four times. Highlights trace the same steps, so marks land in the text as it was written.
A text with a tag of its own is parsed once, since its `&lt;div&gt;` is meant to be seen. "Shirt &lt;XL&gt;" is no HTML once it is read, and keeps its size.

**Older analyses** keep their stored words, so their searches find the tags until a re-index. Their writes needed two fixes.

- What a condition selects or hides is checked in the stored text anyway. That check now reads HTML as the newest analysis does. It also mends analysis 1, which took plain tags for words.
- `$not` of `café` deleted the listing, since no list led to it. This was not in the report. Leading by a word such as `lt` was dropped, because "Caf&amp;eacute;" gives no word that all such texts share.
  So under an older analysis, `$not` in a write has a second condition with no list. It reads the stored text of each listing that would be changed, and analyses only text that the index has misread. Its cost was not measured.

A delete by `café` itself still misses that listing under an older analysis, as a search does.

**Tests.** `EscapedHtmlTest`, where 12 of 14 cases failed before. Its writes run under all six analyses.

## Brackets beside entities

A model, working as a tester, found that the fix lost words which 0.5.0 had: the XL of `Shirt &lt;XL&gt; Tom &amp;amp; Jerry`, and all that follows an open `&lt;M`.
Once read, such a text is HTML by its entity alone, and the parser took its brackets for a tag. A step that shows no tag now leaves them escaped. Three rows of `EscapedHtmlTest` failed before.
