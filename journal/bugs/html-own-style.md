# Words that an element's own style sets apart were joined

**Found by** the clients tester, a model, who compared with Chromium's `innerText`.

**How it showed.** `desk` missed two spans with `display:block`, which were indexed as `oakdesk`. So it did under a `flex` parent, and with `float`. Text was dropped under `display:none;display:block`, and in `<xmp>`.

**Cause.** Of a style, only whether it had `display:none` was read. All else went by the tag's name.

**Fix.** `Display` reads the last `display`, `float` and `position`, with `!important`. An element is reduced to the shortest style with the same effect, so copies of a tag stay cheap. It is part of analysis 3.

**Tests.** Rows of `spellings-3.txt`, of which four were seen to fail before.

**Cost.** An `inline-block` is taken to part words, though it may touch its neighbour. Speed was not measured.
