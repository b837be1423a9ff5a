/*
 * Can a partition commit a round that the primary's group has gone on without?
 * journal/evidence-between-groups.md has the results. Run it with:
 *
 *     spin [-DOLD_DISKS=N] [-DREINDEX] [-DANY_BUILDER] [-DWEAKENING] -run -m1000000 experiments/recovery.pml
 *
 * One partition of three nodes, and one round that an old primary has committed and the asker
 * lacks. A set of nodes is a bit mask. A commit set is the builder and either standby.
 * With REINDEX that round switches the schema, and no log may have it without the new editions.
 * With ANY_BUILDER a delivery names no builder's epoch, as in 0.4.0.
 */
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif
#define ALL 7
#define N(n) (1 << (n))
#define IN(n, set) (((set) & N(n)) != 0)
#define MEETS(set, leader) (IN(leader, set) || ((set) | N(leader)) == ALL)
#define HOLDS(set, leader) (IN(leader, set) && (set) != N(leader))
#define PAIR(k) (N(builder) | N((builder + (k)) % 3))
#define WITNESSED(k) ((fenced & unbroken & PAIR(k)) != 0 || (fenced & PAIR(k)) == PAIR(k))

byte builder, unbroken = ALL;
byte logged, promised, oldDisks;
byte sentTo;               /* A delivery may arrive at any later time. */
#ifdef REINDEX
byte indexed = 3;          /* The builder has reported it, so a commit set has the merges. */
#define UNINDEX(set) indexed = indexed & ~(set)
#else
byte indexed = ALL;
#define UNINDEX(set) skip
#endif
#ifdef TRUSTS_THE_REPORT
#define READY ALL
#else
#define READY indexed
#endif
bool leased = true, committed, wentOn;
bool asking, askedBefore, objected, recordChanged;
byte listedBuilder, answered;
bool listedRunLives, listedRunAnswered;

#if defined(ONE_ANSWER)
#define ENOUGH (answered != 0)
#elif defined(ONLY_COMMIT_SETS)
#define ENOUGH MEETS(answered, listedBuilder)
#elif defined(BUILDER_ALONE)
#define ENOUGH (listedRunAnswered || answered == ALL)
#else
#define ENOUGH ((listedRunAnswered && HOLDS(answered, listedBuilder)) || answered == ALL)
#endif

active proctype world() {
  byte n, fenced;
end:
  do
  :: atomic {
    select (n : 0 .. 2);
    if
    :: leased -> sentTo = sentTo | N(builder)
    :: leased = false
    :: IN(builder, unbroken) -> indexed = indexed | N(builder) | N(n)
    :: IN(builder, sentTo & unbroken & READY) && !IN(builder, promised) -> logged = logged | N(builder)
    :: IN(builder, logged & unbroken) -> logged = logged | N(n); indexed = indexed | N(n)
    :: IN(builder, unbroken) && HOLDS(logged, builder) -> committed = true
    :: /* A restart. */
       unbroken = unbroken & ~N(n);
       listedRunLives = listedRunLives && n != listedBuilder;
       if
       :: oldDisks < OLD_DISKS -> oldDisks++; logged = logged & ~N(n); promised = promised & ~N(n); UNINDEX(N(n))
       :: skip
       fi;
#ifdef FORGETFUL
       promised = promised & ~N(n)
#endif
    :: /* A takeover by n, or a forced one that meets every commit set. */
       select (fenced : 1 .. 7);
       if
       :: IN(n, fenced) && MEETS(fenced, builder) ->
#ifndef PROMISE_STAYS
          promised = promised | ((promised & fenced) != 0 -> N(n) : 0);
#endif
          /* A log of the old epoch can never be the best again. */
          logged = ((logged & fenced) != 0 -> logged | N(n) : 0);
          /* Without evidence an operator gives the round up, and the primary may deliver it again. */
          committed = committed && (logged != 0 || (WITNESSED(1) && WITNESSED(2)));
          indexed = ((indexed & fenced) != 0 -> indexed | N(n) : 0);
          builder = n;
          /* The group is listed only once a standby has the adopted log. */
          select (fenced : 1 .. 2);
          logged = logged | (logged != 0 -> PAIR(fenced) : 0);
          indexed = indexed | (indexed != 0 -> PAIR(fenced) : 0);
#ifndef ANY_BUILDER
          sentTo = 0;
#endif
#ifndef READS_ONCE
          recordChanged = true;
#endif
          unbroken = ALL
       :: else
       fi
#ifdef REINDEX
    :: /* A forced takeover from one log, which the old primary allows since it still has the round. */
       leased && !IN(n, logged) ->
       UNINDEX((IN(n, indexed) -> 0 : ALL));
       logged = 0; committed = false; sentTo = 0; builder = n; unbroken = ALL
#endif
    :: /* The asker reads the partition's record. */
       !leased && !wentOn ->
       asking = true; askedBefore = false; objected = false; recordChanged = false; answered = 0; listedRunAnswered = false;
       listedBuilder = builder; listedRunLives = IN(builder, unbroken)
    :: asking ->
       promised = promised | N(n);
       answered = answered | N(n);
       objected = objected || IN(n, logged);
       listedRunAnswered = listedRunAnswered || (n == listedBuilder && listedRunLives)
    :: asking && !askedBefore && ENOUGH ->
#ifndef ASKS_ONCE
       answered = 0; listedRunAnswered = false;
#endif
       askedBefore = true
    :: askedBefore && !objected && !recordChanged && ENOUGH -> wentOn = true
    fi;
    n = 0; fenced = 0;
    assert(!(wentOn && committed));
    assert((logged & ~indexed) == 0)
  }
  od
}
