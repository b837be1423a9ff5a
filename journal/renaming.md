# Renaming and regrouping

Entries that were written before this one use the old names. [The tables below](#old-and-new-names) translate them.

## The problem

A model's review of 0.3.0 found that a newcomer could not tell what `Vigil`, `Mender`, `Knock` or `Arrears` do, and that 37 class names
were used more than once. Eleven of `store`'s twelve packages formed one import cycle, and so did seven of `cluster`'s.

Renaming was not safe. Java's type and component names are written into frames and into the coordinators' record, and no test had fixed bytes.
The simulator's weakenings match source text, and `bin/jvm.options` names methods that must not be inlined.

## Keeping the bytes

`fixtures/` holds what each release's own programs stored, sent and answered. For the names in frames there were three options:

| option | verdict |
| --- | --- |
| Number the messages and components, as Protocol Buffers does | It changes the wire format, and so needs both codecs during an upgrade. Not built. |
| Annotate every type and component with its name | Hundreds of annotations that repeat the name beside them, and a new one can still be forgotten. Not built. |
| Annotate only what is renamed, and test against frozen frames | Chosen. The codec needed no change. |

Reading a frozen frame is too weak a test. Unknown components are ignored, so a nullable one that has been renamed reads as null without
complaint. `ReleasedFramesTest` therefore writes each frame back, and requires every value at its old path. `PublishedNamesTest` lists the
other Java names that reach files and answers. A message that is new in this release is protected only once this release is frozen.

## How it was done

A script made the whole change in one step from a table, because other work went on until that moment. It was used once and is not kept.

- **Names came from javac.** Replacing text would not do: `Room`, `Host` and `Post` are English, and `Host` was two classes. The script
  renamed each variable or method that has both the class's type and its name. It then compiled again, and checked that every name in
  every source still stood for the same declaration.
- **Each weakening was applied and compiled first**, so its text was renamed by the same rules.
- **Prose was changed only for coined words**, such as "claimant" and "rung", in the directories where they have that meaning. Messages were left alone.

The guess was that the cycles would need new interfaces. That was wrong: in `store` and `cluster`, no cycle of *classes* crossed a package.
Each root package held both the way in (`Store`, `Node`) and the values that everything uses (`Config`, `Token`, `Role`), so moving files was enough.
The one real edit was in `index`, the module that had a test for cycles: `HeapBudget` used a constant of `Document`. javac inlines constants, so
that test, which reads class files, cannot see such a use. `PackagesTest` still cannot.

The price of smaller packages is that 140 classes and members became public.

## What users can see

A log line names its class, so it has the new name. The threads that were called `upkeep` are called `maintenance`.

## What was left

- The Java client's public names, because programs use them. `Listing`, `Operation`, `Filter` and `Query` mean there what they mean in `index`.
- "Ballast", since it is the file's name on disk and other databases use the word.
- `store.write`, which is large. Thirteen of its classes formed one cycle in 0.3.0, so splitting it takes more than moving files.
- "Position" for a doc's number in a segment, in variables and comments. Those are plain `int`s, which no type tells apart. The log's is now `LogPosition`.
- "Pin" for both a held snapshot and a promoted listing, as the API has both. The classes are `SnapshotPins` and `PinnedIds`.
- `LocalNode`, `NodeContext` and `StoreContext` still hand everything to everyone.

## Old and new names

A test is named after its class. A package is given only where it changed.

| old word | new word |
| --- | --- |
| checkpoint, in a search | yield point |
| claimant | candidate |
| ladder, rung | pivots, pivot |
| ledger | manifest log, heap pool or import report |
| mend | repair |
| opinion | node report |
| post | role state |
| pulse | probe reply |
| recipe | merge delta |
| shelf | backup repository |
| upkeep | maintenance |
| vouch | freshness proof |
| wreck | damaged store |

### cli

| old | in | new |
| --- | --- | --- |
| `Carried` | `feed` | `MetadataMembers` |
| `Catalogue` | `demo` | `DemoCatalogue` |
| `Catalogue` | `feed` | `ExistingListings` |
| `Child` | `local` | `ChildProcess` |
| `Columns` | the root | `TextTable` |
| `Connection` | the root | `ClusterConnection` |
| `Coordinators` | the root | `CoordinatorOptions` |
| `Cuts` | `feed` | `CutPoints` |
| `Denominations` | `feed` | `MixedUnitsCheck` |
| `Description` | `backup` | `BackupDescription` |
| `Download` | `backup` | `BackupDownload` |
| `Draft` | `feed` | `RowDraft` |
| `Evidence` | `feed` | `FormatEvidence` |
| `Exposure` | the root | `InsecureOption` |
| `Failure` | the root | `CommandFailure` |
| `Format` | `feed` | `FileFormat` |
| `Header` | `feed` | `TableHeader` |
| `Held` | `backup` | `RemoteBackup` |
| `Joins` | `feed` | `RepeatedHeaders` |
| `Layout` | `feed` | `ExportLayout` |
| `Layout` | `local` | `ClusterLayout` |
| `Ledger` | `feed` | `ImportReport` |
| `Lines` | `feed` | `JsonLines` |
| `Listings` | `feed` | `RowConverter` |
| `Login` | the root | `CredentialOptions` |
| `Losses` | `feed` | `FieldLosses` |
| `Misfits` | the root | `MisfitReport` |
| `Mode` | `feed` | `ImportMode` |
| `Moment` | `feed` | `ParsedDate` |
| `Names` | `feed` | `FieldMapping` |
| `Numeral` | `feed` | `ParsedNumber` |
| `Output` | `feed` | `ExportOutput` |
| `Overview` | the root | `StatusReport` |
| `Owner` | `local` | `ParentWatchdog` |
| `Pass` | `feed` | `ImportPass` |
| `Pruning` | `backup` | `BackupPruner` |
| `Readiness` | `local` | `ReadinessCheck` |
| `Repeats` | `feed` | `RepeatedIds` |
| `Selection` | the root | `QueryOptions` |
| `Shelf` | `backup` | `BackupRepository` |
| `Source` | `feed` | `InputFile` |
| `Splitter` | `feed` | `ListSplitter` |
| `Survey` | `feed` | `FileSurvey` |
| `Target` | the root | `TargetNode` |
| `Text` | `feed` | `TextInput` |
| `Widths` | `feed` | `RowWidths` |
| `Wrappers` | `feed` | `WrapperDetector` |

### client

| old | in | new |
| --- | --- | --- |
| `Backlog` | the root | `OperationQueue` |
| `Change` | the root | `ChangeSender` |
| `Hedges` | the root | `HedgePolicy` |
| `Identity` | the root | `ClusterIdentity` |
| `Node` | the root | `NodeState` |
| `Nodes` | the root | `NodeSelector` |
| `Searches` | the root | `MultiSearch` |
| `Trees` | the root | `JsonTrees` |

### cluster

| old | in | new |
| --- | --- | --- |
| `Absentees` | the root | `recovery.SilentNodes` |
| `Aside` | `post` | `role.Inactive` |
| `Assembly` | `ship` | `replication.RecordAssembler` |
| `Backlog` | the root | `write.WriteBacklog` |
| `Backups` | the root | `api.BackupService` |
| `Bystander` | `replica` | `Incompatible` |
| `Caller` | the root | `api.Caller` |
| `Census` | the root | `status.StatusCollector` |
| `ChildRooms` | `primary` | `ChildDiskSpace` |
| `Child` | `ship` | `replication.Child` |
| `Children` | `ship` | `replication.Children` |
| `Claimant` | `primary` | `election.Candidate` |
| `ClusterStatus` | the root | `api.ClusterStatus` |
| `ClusterSwitch` | the root | `recovery.ClusterSwitch` |
| `Codec` | `net` | `FrameCodec` |
| `Congestion` | `env` | `LinkCongestion` |
| `Coordination` | `env` | `CoordinatorClient` |
| `Coordinator` | `env` | `group.Coordinator` |
| `Copy` | `ship` | `replication.StateTransfer` |
| `Departure` | the root | `admin.GracefulShutdown` |
| `Distances` | `primary` | `FarZoneDetector` |
| `Enclosure` | `zookeeper` | `AclMigration` |
| `Environment` | the root | `env.Environment` |
| `Evidence` | `group` | `ElectionQuorum` |
| `Fallback` | `post` | `role.LogFallback` |
| `Fatigue` | `primary` | `PrimaryHealth` |
| `Fetcher` | `ship` | `replication.BlobFetcher` |
| `FileService` | `ship` | `replication.FileService` |
| `Fitness` | `replica` | `Readiness` |
| `Forcing` | the root | `recovery.ForcedRecovery` |
| `FormatChoice` | `primary` | `FormatUpgrader` |
| `Founding` | the root | `recovery.NewClusterRecovery` |
| `Front` | `env` | `api.ServerHealth` |
| `HeldBackups` | the root | `backup.BackupSessions` |
| `Host` | `post` | `role.RoleTransitions` |
| `Inbound` | `net` | `InboundConnection` |
| `Intake` | the root | `write.WriteAdmission` |
| `IoTotals` | the root | `api.IoTotals` |
| `Knock` | `net` | `PortProbe` |
| `LatestQueries` | `fresh` | `LatestTokenQueries` |
| `Lease` | `primary` | `PrimaryLease` |
| `Link` | `net` | `OutboundConnection` |
| `Mandate` | `post` | `role.ElectionReason` |
| `Mender` | `replica` | `Repairing` |
| `Message.AskListing` | `env` | `Message.AskFileList` |
| `Message.Ask` | `env` | `Message.AskNodeReport` |
| `Message.Count` | `env` | `Message.AskStatus` |
| `Message.Counted` | `env` | `Message.StatusReply` |
| `Message.Imaged` | `env` | `Message.ImageReply` |
| `Message.Listing` | `env` | `Message.FileList` |
| `Message.Opinion` | `env` | `Message.NodeReport` |
| `Message.Pins` | `env` | `Message.SnapshotPins` |
| `Message.Pulse` | `env` | `Message.ProbeReply` |
| `Message.Report` | `env` | `Message.SubtreeReport` |
| `Message.Stamp` | `env` | `Message.ClockReading` |
| `Message.Standing` | `env` | `Message.ParentStatus` |
| `Message.Succeed` | `env` | `Message.TakeOver` |
| `Message.Vouch` | `env` | `Message.FreshnessProof` |
| `NodeSettings` | the root | `env.NodeSettings` |
| `NodeStatus` | the root | `api.NodeStatus` |
| `Operator` | the root | `admin.AdminRequests` |
| `Origin` | `group` | `ClusterOrigin` |
| `Overtakers` | `ship` | `replication.ReorderBuffer` |
| `Ownership` | `zookeeper` | `AuthorityMigration` |
| `Pace` | `env` | `IntervalTimer` |
| `ParentSearch` | `replica` | `ParentSelector` |
| `Parsing` | the root | `write.BatchParser` |
| `Parts` | `post` | `role.NodeContext` |
| `PinNews` | `ship` | `replication.PinGossip` |
| `Place` | `ship` | `replication.StreamOffset` |
| `Polls` | `env` | `NodePoller` |
| `Post` | `post` | `role.RoleState` |
| `PrimaryRoute` | the root | `write.PrimaryRoute` |
| `Probation` | `primary` | `ForcedEpoch` |
| `Quickest` | `env` | `MinRoundTrip` |
| `ReadTerms` | the root | `api.ReadConsistency` |
| `Reads` | the root | `read.SnapshotSelector` |
| `RecordKeeper` | `zookeeper` | `ClusterRecordStore` |
| `Registry` | `zookeeper` | `NodeRegistry` |
| `RelayTree` | `replica` | `replication.RelayTree` |
| `RelayedBackups` | the root | `backup.BackupRouter` |
| `RenewedContext` | `zookeeper` | `ReloadingTlsContext` |
| `Restlessness` | `replica` | `ReparentBackoff` |
| `Restoration` | `runtime` | `recovery.BackupRestore` |
| `Role` | the root | `api.Role` |
| `Self` | `env` | `LocalNode` |
| `ServerChecks` | `zookeeper` | `EnsembleMonitor` |
| `Service` | the root | `api.Service` |
| `Silences` | `ship` | `replication.SilentChildren` |
| `Source` | `ship` | `replication.LogSource` |
| `Spares` | `replica` | `UnusedBlobCleaner` |
| `StandbyChoice` | `primary` | `StandbySelector` |
| `Stragglers` | `primary` | `StandbyBackpressure` |
| `Strain` | `replica` | `NodeLoad` |
| `Subscription` | `ship` | `replication.Subscription` |
| `Survey` | the root | `status.ClusterSurvey` |
| `Timeliness` | the root | `write.LateRequestFilter` |
| `UnknownPeers` | `net` | `PendingConnections` |
| `Uptake` | `ship` | `replication.ReplicationRate` |
| `Vigil` | `replica` | `election.FailureDetector` |
| `Window` | `ship` | `replication.ChunkWindow` |
| `WriteBudget` | the root | `write.WriteBudget` |
| `WriteRelay` | the root | `write.WriteRelay` |
| `Writes` | the root | `write.WriteForwarder` |

### index

| old | in | new |
| --- | --- | --- |
| `Allowance` | `text` | `WordLimit` |
| `BestHits` | `search.collect` | `TopHits` |
| `Candidates` | `search.plan` | `DocBloomFilter` |
| `Commonest` | `search.facet` | `TopValues` |
| `Conditions` | `search.request` | `ConditionReader` |
| `Counted` | `search.facet` | `FacetResult` |
| `Cover` | `search.plan` | `ConditionCover` |
| `Demand` | `search.plan` | `Requirement` |
| `Derived` | `segment` | `SegmentCache` |
| `Display` | `text` | `CssDisplay` |
| `Distinct` | `search.page` | `DistinctSequence` |
| `Emptiness` | `search.request` | `EmptyFilters` |
| `Entry` | `search.page` | `SortedHit` |
| `Expansion` | `search.fuzzy` | `WordExpansion` |
| `Export` | `search` | `ExportScan` |
| `Forms` | `search.fuzzy` | `WordForms` |
| `Gaps.Gap` | `search.answer` | `DeferredHits.DeferredHit` |
| `Gaps` | `search.answer` | `DeferredHits` |
| `Guesses` | `text` | `WordGuesses` |
| `HeapLedger` | `memory` | `HeapPool` |
| `HeldWords` | `search.fuzzy` | `GuessFilter` |
| `Home` | `io` | `SegmentStorage` |
| `Ints` | `io` | `OffHeapInts` |
| `KeptCounts` | `search.facet` | `FacetCountCache` |
| `KeptSynonyms` | `search.request` | `CursorSynonyms` |
| `Ladder.Shelf` | `search.collect` | `RankPivots.Holder` |
| `Ladder` | `search.collect` | `RankPivots` |
| `LargeParts` | `search.facet` | `LargeSegmentCounter` |
| `Lattice` | `text` | `SpellingLattice` |
| `Leniency` | `search.request` | `MatchOptions` |
| `Lexicon` | `segment` | `WordIterator` |
| `Loads` | `io` | `PrefetchBatch` |
| `Location` | `terms` | `TermLocation` |
| `Longs` | `io` | `OffHeapLongs` |
| `Member` | `listing` | `StoredMember` |
| `Members` | `listing` | `MemberCursor` |
| `Membership` | `search.plan` | `ListingMatcher` |
| `Nearness` | `search.fuzzy` | `MatchQuality` |
| `Occurrences` | `search.explain` | `WordOccurrences` |
| `Occurrences` | `write` | `TermOccurrences` |
| `OneKey` | `search.page` | `SingleKeySort` |
| `Operations` | `listing` | `OperationReader` |
| `Packing` | `listing` | `ValueCompression` |
| `Passage` | `text` | `TextPassage` |
| `Piece` | `text` | `TextPiece` |
| `Pinned` | `search.page` | `PinnedSequence` |
| `Pins` | `search.request` | `PinnedIds` |
| `Prefixed` | the root | `LengthPrefixed` |
| `Presence` | `listing` | `TextPresence` |
| `Question` | `search.facet` | `FacetCacheKey` |
| `Reading` | `segment` | `SegmentAccess` |
| `Reranked` | `search.page` | `RerankedSequence` |
| `Rescans` | `write` | `RescanLimit` |
| `Rows` | `search.facet` | `FacetRows` |
| `Rows` | `write` | `RowSegments` |
| `Runs` | `search.facet` | `DocRuns` |
| `Scope` | `search.facet` | `FacetScope` |
| `Sequence` | `search.page` | `HitSequence` |
| `SeveralKeys` | `search.page` | `MultiKeySort` |
| `Shortlist` | `search.plan` | `SegmentShortlist` |
| `Sidebar` | `search.facet` | `FacetCollector` |
| `Slips` | `search.fuzzy` | `TypoCandidates` |
| `SoughtWords` | `search.fuzzy` | `QueryTerms` |
| `Splitter` | `text` | `WordSplitter` |
| `Spool` | `io` | `OffHeapBuffer` |
| `Stretches` | `text` | `AnalysisFastPath` |
| `TextCode` | `listing` | `HuffmanCode` |
| `Units` | `text` | `MeasureUnits` |
| `Unmapping` | `io` | `Unmapper` |
| `Visits` | `io` | `GracePeriods` |
| `Window` | `search.collect` | `MatchWindow` |
| `Wording` | `search.fuzzy` | `QueryExpansion` |

### server

| old | in | new |
| --- | --- | --- |
| `Administration` | the root | `AdminHandler` |
| `Allowance` | `http` | `BudgetReservation` |
| `Answer` | `read` | `AnswerBuffer` |
| `BackupFiles` | the root | `BackupHandler` |
| `Body` | `http` | `BodyBuffer` |
| `ClusterGate` | the root | `ClusterIdGuard` |
| `Configs` | `read` | `ConfigHandler` |
| `Deadline` | `http` | `ClientTimeout` |
| `Deadlines` | `read` | `ReadDeadlines` |
| `Demands` | `http` | `UnsupportedHeaders` |
| `DiskWaits` | `read` | `DiskReadPool` |
| `Entrance` | the root | `ListenerSettings` |
| `Exports` | `read` | `ExportHandler` |
| `Gate` | the root | `AccessPolicy` |
| `Gets` | `read` | `GetHandler` |
| `Handshakes` | the root | `CertificateCheck` |
| `Head` | `http` | `ResponseHead` |
| `HeavyShare` | `read` | `HeavyWorkLimiter` |
| `IdempotencyKeys` | the root | `IdempotencyKeyHeader` |
| `Keys` | the root | `ApiKeyPolicy` |
| `Listener` | `http` | `HttpListener` |
| `LongSearches` | `read` | `LongSearchPool` |
| `Origins` | the root | `OriginPolicy` |
| `Overflow` | `http` | `ExcessConnections` |
| `Overload` | `http` | `LoadShedder` |
| `Parsing` | `read` | `ParsePolicy` |
| `Pauses` | `http` | `PauseDetector` |
| `Pool` | `read` | `WorkerPool` |
| `Proxies` | the root | `ProxyGuard` |
| `ProxyMarks` | `http` | `ProxyHeaders` |
| `Read` | `read` | `PinnedRead` |
| `Reconfigurations` | the root | `ConfigChangeHandler` |
| `Rehearsal` | `read` | `WarmupSearches` |
| `Rotation` | the root | `SecretsReloader` |
| `SearchScheduler.Checkpoint` | `read` | `SearchScheduler.YieldPoint` |
| `Searches` | `read` | `SearchHandler` |
| `ServerFront` | the root | `HttpServerHealth` |
| `Silences` | `http` | `RetransmitDetector` |
| `Slice` | `read` | `TimeSlice` |
| `Stop` | `read` | `ReadAborted` |
| `Target` | `http` | `RequestTarget` |
| `Terms` | `read` | `ConsistencyParser` |
| `Turns` | `read` | `HeavyWorkTurns` |
| `Warming` | `read` | `Warmup` |
| `Writes` | the root | `WriteHandler` |

### sim

| old | in | new |
| --- | --- | --- |
| `EvidenceTest` | `scenario` | `ElectionQuorumTest` |
| `HeapLedgerTest` | `scenario` | `HeapPoolTest` |
| `RecipesTest` | `scenario` | `MergeDeltasTest` |

### store

| old | in | new |
| --- | --- | --- |
| `Account` | `file` | `memory.MemoryAccount` |
| `Ancestor` | the root | `config.AncestorCluster` |
| `Answers` | `write` | `PendingAnswers` |
| `Arrears` | `merge` | `MergeBackpressure` |
| `Arrival` | `blob` | `IncomingBlob` |
| `Backup` | the root | `checkpoint.Backup` |
| `Blob` | the root | `part.Blob` |
| `Blobs` | the root | `part.Blobs` |
| `Capacity` | `file` | `space.DiskCapacity` |
| `Change` | `write` | `ListingChange` |
| `Changes` | `part` | `MergeChanges` |
| `CheckpointCodec` | `manifest` | `checkpoint.CheckpointCodec` |
| `Checkpoint` | `upkeep` | `checkpoint.Checkpoint` |
| `Checkpointer` | `upkeep` | `checkpoint.Checkpointer` |
| `ConfigChange` | the root | `config.ConfigChange` |
| `Config` | the root | `config.Config` |
| `Copies` | `file` | `memory.LoadedCopies` |
| `DeadWeights` | `merge` | `DeletedBytes` |
| `Directory` | `file` | `DataDirectory` |
| `DiskWatch` | `upkeep` | `maintenance.DiskMonitor` |
| `Disposal` | `file` | `FileDeleter` |
| `Drafts` | `write` | `BulkDrafter` |
| `Edition` | `upkeep` | `residency.SegmentEdition` |
| `Editions` | `part` | `segment.SchemaEditions` |
| `EffortTest` | the root | `WorkLimitTest` |
| `Effort` | `write` | `WorkLimit` |
| `Epoch` | `log` | `id.Epoch` |
| `Eviction` | `read` | `EvictionPolicy` |
| `FadingSum` | `env` | `DecayingSum` |
| `FallbackNote` | `file` | `identity.FallbackMarker` |
| `Faults` | `write` | `InternalErrors` |
| `FileMemory` | `file` | `memory.FileMemory` |
| `FloorKeeper` | `write` | `VersionFloorKeeper` |
| `Formats` | the root | `config.Formats` |
| `Gap` | `log` | `LogGap` |
| `Growth` | `merge` | `BulkLoadDetector` |
| `History` | `manifest` | `EpochHistory` |
| `Holdings` | `upkeep` | `repair.ExpectedData` |
| `Host` | `file` | `context.StoreContext` |
| `Id` | `write` | `ListingId` |
| `Identity` | `file` | `identity.IdentityFile` |
| `Image` | the root | `checkpoint.Image` |
| `Images` | `upkeep` | `checkpoint.ImageCache` |
| `Inventory` | the root | `read.StorageReport` |
| `Journals` | `part` | `segment.SegmentJournals` |
| `Jump` | `log` | `SeqJump` |
| `KeptParts` | `read` | `RetainedParts` |
| `KeptStates` | `read` | `SnapshotRegistry` |
| `KeyRuns` | `keys` | `KeyRunWriter` |
| `Layouts` | `file` | `ValueLayouts` |
| `Lease` | `file` | `FileLease` |
| `Ledger` | `manifest` | `ManifestLog` |
| `Limits` | the root | `config.Limits` |
| `Loader` | `upkeep` | `residency.SegmentLoader` |
| `LogId` | `log` | `id.LogId` |
| `LogNote` | `file` | `identity.LogMarker` |
| `LookUp` | `write` | `FlushShare` |
| `Losses` | `manifest` | `LostParts` |
| `MemoryBudget` | `file` | `memory.MemoryBudget` |
| `MemoryPlan` | `upkeep` | `residency.ResidencyPlan` |
| `MemoryUse` | the root | `memory.MemoryUse` |
| `Mendings` | `upkeep` | `repair.RepairMarkers` |
| `Merges` | `merge` | `MergeScheduler` |
| `Patchings` | `write` | `OverlayCollector` |
| `PendingLag` | the root | `config.PendingLag` |
| `Piece` | `part` | `RepairUnit` |
| `Position` | `log` | `id.LogPosition` |
| `Prebuild` | `write` | `BulkSegmentBuilder` |
| `Prebuilt` | `write` | `PrebuiltSegment` |
| `Preparation` | `blob` | `PreparedJournals` |
| `Pursuit` | `merge` | `MergeCatchUp` |
| `QuotaProbe` | `upkeep` | `maintenance.QuotaProbe` |
| `RecipeSteps` | `blob` | `DeltaSteps` |
| `RecipeTest` | `blob` | `MergeDeltaTest` |
| `RecipeWriter` | `blob` | `DeltaWriter` |
| `Recipe` | the root | `blob.MergeDelta` |
| `Recipes` | `blob` | `DeltaCache` |
| `Recovery` | `upkeep` | `recovery.StoreRecovery` |
| `ReindexRoom` | `merge` | `ReindexCapacity` |
| `Reindexing` | `merge` | `Reindexer` |
| `Removals` | `write` | `DeleteCollector` |
| `Repairs` | `upkeep` | `repair.Repairer` |
| `RequestKey` | `keys` | `IdempotencyKey` |
| `Request` | `write` | `WriteRequest` |
| `Rereading` | `write` | `BatchReparser` |
| `Residence` | `upkeep` | `residency.SegmentResidency` |
| `Retention` | `manifest` | `VersionRetention` |
| `Retyped` | `part` | `segment.RetypedFields` |
| `Rewrite` | `merge` | `MergeJob` |
| `RoomTest` | the root | `DiskSpaceTest` |
| `Room` | `file` | `space.DiskSpace` |
| `Round` | `part` | `segment.CatchUpRound` |
| `Rule` | `write` | `DependentOperation` |
| `Salvage` | `manifest` | `recovery.Salvage` |
| `Scrubber` | `upkeep` | `repair.Scrubber` |
| `Sectors` | `file` | `BadSectors` |
| `SegmentRewrite` | `merge` | `SegmentMergeJob` |
| `Selection` | `write` | `FilterSelection` |
| `Settlements` | `write` | `KeySettlements` |
| `SizeLimits` | the root | `config.SizeLimits` |
| `Slot` | `write` | `ListingSlot` |
| `SoundEnd` | `log` | `ValidLogEnd` |
| `Splice` | `upkeep` | `repair.InPlaceRepair` |
| `Stamp` | `file` | `HeaderFormat` |
| `State` | `read` | `SnapshotState` |
| `StoredSegment` | `part` | `segment.StoredSegment` |
| `Stored` | `part` | `StoredPart` |
| `Strain` | `merge` | `FlushLoad` |
| `Syncs` | `file` | `FileSyncer` |
| `SynonymRules` | the root | `config.SynonymRules` |
| `Tail` | `manifest` | `LogTail` |
| `Token` | the root | `id.Token` |
| `Trailer` | `part` | `segment.SegmentTrailer` |
| `Tuning` | the root | `config.Tuning` |
| `Unloader` | `upkeep` | `residency.SegmentUnloader` |
| `Upkeep` | `upkeep` | `maintenance.Maintenance` |
| `VersionFloor` | the root | `config.VersionFloor` |
| `WaitingForRoomTest` | the root | `WaitingForSpaceTest` |
| `Wreck` | `upkeep` | `recovery.DamagedStore` |
| `Writer` | `write` | `StoreWriter` |

## Its cost is not settled

`8eceb298`, just before the renaming, and `52b07bf9`, five small fixes after it, took turns with 4M `market` listings under 60,000 updates a second.

    bin/tessera-bench capacity --listings 4000000 --phases flat --age 10s --warm-up 55s --duration 15s

| | before | after |
| --- | --- | --- |
| Searches a second per core | 2,980, 2,790, 2,780 | 3,080, 1,900, 2,360 |
| Seconds that the machine's cores waited for their host | 140, 5, 2 | 4, 106, 4 |
| The primary's cores, in the order of the runs | 2.39, 2.69, 2.90 | 2.60, 3.26, 3.05 |
| Wrong of checked answers | 0 of 12,807 | 0 of 10,826 |

The medians' ratio is 0.85, which misses the goal of 3%. The run with 1,900 also missed 6.5% of its searches. The host grew slower from run to run, as the primary's cores show,
and the compiler had not settled. That is my guess for the difference, and it needs another measurement.

## What it cost

Nothing that could be measured. 9513eb70 ran by turns with the commit before it, on a machine of 32 cores: `market`, 1M listings, a replica of 4 cores.
The machine's host was busy during the middle runs, which moved the figures far more than 3%. No checked answer was wrong.

| in order | seconds that its cores waited for the host | top updates a second, 15 s | searches a second under 60,000 updates, 20 s |
| --- | --- | --- | --- |
| before | 4 | 127,000 | 19,600 |
| after | 103 | 208,000 | 7,290 |
| before | 201 | 140,000 | 7,130 |
| after | 98 | 130,000 | 9,060 |
| before | 36 | 142,000 | 14,900 |
| after | 2 | 190,000 | 20,100 |

The two quiet runs differ by 2.6% in searches, in favour of the new names. The rest is inside the runs' own spread, or better.
