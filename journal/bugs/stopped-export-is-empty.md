# Three slips of the fix for cut exports

**Found by** a model tester of that fix. The first two were caused by it.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| SIGTERM in the command's first second left an empty pipe, with no mark. | Asking a channel for the stream's size closes it, if the thread has been interrupted. | The waiting shell is started first, and the interrupt is set aside for that call. | `ExportsTest.aPipeIsSpoiltThoughTheSignalCameBeforeItWasOpened` |
| The recipe for misfits failed when there were none (`misfit-recipe-fails-on-none`). | `import` refuses an empty pipe. | That export is only for `import`, so with no listings it is a blank line. | `FilesIT.convertingMisfitsAndPatchingAttributesUndoNoOtherWrite` |
| An export over a file with an access list opened it to its group (`export-drops-acl`). | The mode was copied, whose bits for the group are then the list's mask. | The list is copied too. Java can do that only by copying the whole file, so it calls the C library. | `ExportsTest.aFileThatIsReplacedKeepsItsAccessList` |

The first and the last test failed before. The second was written with its fix, and only the tester's script was seen to fail.

**Cost.** None.
