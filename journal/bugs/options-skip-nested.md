# `--null` and `--split` missed nested values

`options-skip-nested`, found by a model that read the code. Both acted only on a member that was itself a string. They now act in lists and objects, also in a table's JSON cells, and `--null` applies to the parts of a split text.
XML's check for a doubtful `N/A` had the same gap.

A field's list loses its missing values. A list outside the schema keeps a `null` for each, since `[40, "N/A", 25]` may be a width, a depth and a height. The members that carry versions are left alone.
