# Small faults of import and export

**Found by** the third clients tester, a model. All exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| `export /dev/stdout >> FILE` replaced FILE. | The link was followed. | [It is a stream](cut-export-looks-whole.md). |
| An export over a file of mode 600 left it 644. | The new file had the defaults. | It starts private, and takes the old one's group, mode and owner, as far as that is allowed. |
| After `--map qty=stock`, a patch of version 3 overwrote the stock of version 5. | The versions kept the old names. | They are renamed or dropped with their fields. A row whose version would go to an attribute or the id is rejected. |
| For JSON on one line, the advice `--from-line 2` skipped every row. | A line's number served as a switch. | Any `--from-line` is the switch, and the advice is 1. One past the last row is refused. |

**Tests.** `FilesIT.aFileThatIsReplacedStaysAsPrivateAsItWas`, `ExportsTest.versionsGoWithAFieldThatIsRenamedOrDropped` and `theAdviceForAHopelessStartSkipsNoRow` failed before.

**Cost.** None.
