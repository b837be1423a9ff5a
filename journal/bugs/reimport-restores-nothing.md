# An import after a mistaken delete restored nothing, and exited with 0

`reimport-restores-nothing`, found by a model that played an operator. A deleted listing keeps its version, so the rows of an earlier export were stale. They were counted as imported.

| option | verdict |
| --- | --- |
| Apply them regardless | An old export would revive deleted listings, which is what versions are there to stop. |
| Exit with 1 for any stale row | Running an import twice would fail. |
| Look before writing | Races with other writers, and repeats the cluster's rules in the command. |
| Look up the stale rows' listings afterwards | Chosen. Those that are absent are rejected by line, naming `--no-versions`. |

The look-up is one request for each 1,000 stale rows, made as the import goes, so nothing piles up. A stopped import resumes before any row that was not looked up. `--dry-run` cannot tell.
