# A hidden element was indexed if it also floated

**Found by** the model tester of [the fix for an element's own style](html-own-style.md), which had caused it. It was never released.

**Cause.** `float` and `position` were read as `display:block`, and a declared `display` rightly overrides the `hidden` attribute.

**Fix.** `Display` tells a block that was declared from one that follows from leaving the line. A first try put `display:none;` in front of a hidden element's style. It passed the tests, but made a new string
for every copy of a reopened tag, which defeats the cache that keeps long styles linear.

**Tests.** Two lines of `spellings-3.txt` failed before. **Cost.** None.

**Left.** The style is read by a pattern and not by a CSS parser. The tester saw, once each, that an unknown value after `display:none` shows the text, and that `;display:none` inside a `url()` hides it. [Both are mended](html-style-misread.md).
