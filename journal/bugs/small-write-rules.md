# Three small faults in the rules of writes

**Found by** the second tester of the core, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A stale versioned `add` refused its batch if the sum would overflow. | Sums were made before the versions were asked. | A field in which the patch is stale is not read, so neither its size nor a misfit refuses anything. The oracle had the same mistake, and is mended too. | `DependentWritesTest.aStaleAmountRefusesNothing` |
| `PUT /v1/listings/0` with `{"id": -0}` wrote the listing `-0`. | The path was compared with the number's value, and its text was stored. | The path is compared with the text. | `OperationsTest.minusZeroIsNotTheIdZero` |
| A listing of exactly 1 MiB could not be patched once it had a misfit, which came back after a space. | The misfit's mark was written out, and counted. | `Projection` leaves it out. | `OperationsTest.aMisfitComesBackAsItWasWritten` |

Each test failed before its fix. The cost is one comparison for each value that is returned, and was not measured.
