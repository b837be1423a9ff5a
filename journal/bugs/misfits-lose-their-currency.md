# Converting misfits dropped a foreign currency

**Found by** a model, working as a tester. Beside 100 listings with 4.99, the manual's pipe stored "1500 JPY" as 1500.

**Cause.** An import drops a currency that a whole column has. An export of misfits is only part of the column.

**Fix.** Rows with `tessera:was` prove no currency.

**Test.** `ErasuresTest.misfitsProveNoCurrencyForTheirField`, which fails without it. The script holds.

**Cost.** A field whose values are all like "$4.99" now needs `--currency`, which the rejection names.
