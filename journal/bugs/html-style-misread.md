# Two slips in reading an element's style

**Found by** the model tester of [an earlier fix](html-hidden-with-style.md). Text under `display:none;display:bogus` was indexed, and text beside `url(a;display:none;b)` was not.
So it went with a string in place of the URL, with a comment before `display:none`, and with `display:none color:red`.

**Cause.** One pattern looked for `;display:` anywhere, and took any word for a value.

**Fix.** `Display` first blanks comments, strings, escapes and URLs, and skips a declaration whose value a browser would not know. It is part of analysis 3.

**A library was weighed, and not tried.** Of `htmlunit-cssparser` and `batik-css`, the first would still need the list of known values, and the second reads SVG's. Either would run on sellers' text in the primary, and so need its own
trial against long and deeply nested styles, for which there was no time. So this is still CSS read by hand.

**Tests.** Five rows of `spellings-3.txt` failed before. **Cost.** One more pass over a style.
