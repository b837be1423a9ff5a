/*
 * Can a partition commit a round that the primary's group has gone on without?
 * journal/evidence-between-groups.md has the results. Run it with:
 *
 *     spin [-DOLD_DISKS=N] [-DWEAKENING] -run experiments/recovery.pml
 *
 * One partition of three nodes, and one round that an old primary has committed and the asker
 * lacks. A set of nodes is a bit mask. A commit set is the builder and either standby.
 */
#ifndef OLD_DISKS
#define OLD_DISKS 0
#endif
#define ALL 7
#define N(n) (1 << (n))
#define IN(n, set) (((set) & N(n)) != 0)
#define MEETS(set, leader) (IN(leader, set) || ((set) | N(leader)) == ALL)
#define HOLDS(set, leader) (IN(leader, set) && (set) != N(leader))

byte builder, unbroken = ALL;
byte logged, promised, oldDisks;
byte sentTo;               /* A delivery may arrive at any later time. */
bool leased = true, committed, wentOn;
bool asking, objected, recordChanged;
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
    :: IN(builder, sentTo & unbroken) && !IN(builder, promised) -> logged = logged | N(builder)
    :: IN(builder, logged & unbroken) -> logged = logged | N(n)
    :: IN(builder, unbroken) && HOLDS(logged, builder) -> committed = true
    :: /* A restart. */
       unbroken = unbroken & ~N(n);
       listedRunLives = listedRunLives && n != listedBuilder;
       if
       :: oldDisks < OLD_DISKS -> oldDisks++; logged = logged & ~N(n); promised = promised & ~N(n)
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
          builder = n;
#ifndef READS_ONCE
          recordChanged = true;
#endif
          unbroken = ALL
       :: else
       fi
    :: /* The asker reads the partition's record. */
       !leased && !wentOn ->
       asking = true; objected = false; recordChanged = false; answered = 0; listedRunAnswered = false;
       listedBuilder = builder; listedRunLives = IN(builder, unbroken)
    :: asking ->
       promised = promised | N(n);
       answered = answered | N(n);
       objected = objected || IN(n, logged);
       listedRunAnswered = listedRunAnswered || (n == listedBuilder && listedRunLives)
    :: asking && !objected && !recordChanged && ENOUGH -> wentOn = true
    fi;
    n = 0; fenced = 0;
    assert(!(wentOn && committed))
  }
  od
}
