# Three more ways in which an export did not come back

**Found by** an earlier tester of the clients, a model, who left no script. Each was shown again on the real programs.

| how it showed | cause | fix |
| --- | --- | --- |
| In the patches held for an absent listing, `1e3` was exported as `1E+3`, `0.0000001` as `1E-7` and `-0` as `0` | The client's `Versions` read them into `BigDecimal`s | Held numbers stay raw. So do those of an exported `Listing` that a Java program puts or restores, which had the same fault |
| A member `specs.` beside attributes `specs` was rejected on import from JSON, as was one with over 256 bytes after the dot | The import takes all that starts with `specs.` for an attribute. The export marked a line as verbatim only for a valid name | The export marks both |
| `export >&-` and `import - <&-` ended in a segmentation fault | The JVM opens its classes under the lowest free descriptor, and the command closed that | The launcher opens `/dev/null` the wrong way round for each closed stream, so a use of it fails as it should |

**The same mistake elsewhere.** `export /dev/fd/3`, if the shell had not opened 3, opened one of the JVM's own files again to append to it. That was read from the code, and not tried on a JDK.
A descriptor that is not open for writing is refused.

**Tests.** `OddValuesTest.whatAnExportGaveIsWrittenWithItsDigits` failed before, and so did the two cases of a closed stream in `FilesIT.aStreamThatIsNotOpenFailsTheCommandPlainly`.
`FilesIT.heldNumbersAndNamesThatAreNoAttributesImportAsTheyWere` has the lines that failed by hand.

**Cost.** Versions with held values are parsed twice. A search's hits in Java still give `1e3` as the equal `BigDecimal`.
