/*
 * Who takes writes, and with which log? Two clusters, each with an ordering group and PARTS
 * partitions (0 or 2). A is the source at first. If B has another number, PARTS_B, A cannot follow it.
 *
 * Each record is one bit, and a later record has a higher one. So a log is a mask, and comparing
 * two bits stands for comparing timelines, or epochs and positions.
 *
 * A message is sent as soon as its sender's state allows, and may then arrive at any time, any
 * number of times, or never. Only what a sender still repeats is sure to arrive: that is `step`.
 * Everything else is `chance`. Where no step is left, the promotion must be over.
 */
#include "common.h"
#ifndef PARTS
#define PARTS 2
#endif
#ifndef PARTS_B
#define PARTS_B PARTS
#endif
#define ALONE(c) (((c) == A -> PARTS : PARTS_B) == 0)
#define RELAYS(c) (PARTS != PARTS_B && (c) == A)
#ifndef REQUESTS
#define REQUESTS 2 /* Writes and refusals. */
#endif
#ifndef COMMANDS
#define COMMANDS 2
#endif
#ifndef FAULTS
#define FAULTS 1 /* Takeovers, forced recoveries, timeouts and a link that is lost for good. */
#endif
#ifndef FORCE
#define FORCE 0 /* Whether a command may accept data loss. */
#endif
/* A small search has few records, and so smaller states. */
#if FAULTS > 1 && COMMANDS > 1 || FAULTS > 2 || COMMANDS > 2
#define MASK int
#define RECORDS 29
#else
#define MASK short
#define RECORDS 14
#endif

mtype = {
  SHIPS_UNCOMMITTED, NO_CHECK_OF_THE_LOG, COPIES_AN_OLDER_TIMELINE, CUTS_WITHOUT_PARTITIONS,
  REFUSES_WHILE_FENCED, JUDGES_BY_THE_COMMITTED, FENCE_IN_MEMORY, MERGES_WHILE_FENCED,
  DRAINS_TO_THE_SEQ, READY_BEFORE_APPLYING, ANY_READY, DECIDES_TWICE,
  RELEASES_AN_INHERITED_FENCE, TAKES_AT_THE_FENCE, ANY_RELEASE,
  TAKES_A_TIMELINE_TWICE, TELLS_BEFORE_RECORDING, RECORDS_IN_ANY_EPOCH, IGNORES_THE_RECORD,
  TELLS_ONCE, STOPS_SHIPPING_AT_RELEASE, NEVER_RESUMES, ANY_REQUEST,
  DEPOSED_IN_MEMORY, ANYONE_DEPOSES, ONLY_A_DESCENDANT_DEPOSES
};
hidden byte oneWriter, nothingLost, sameLog, onlyCommitted, notTorn, sameSegments, staysDeposed;
hidden byte lossIsMarked, staysPromoted, finishes;

#define NOBODY 2
#define FOLLOWING 0
#define OPEN 1
#define FENCED 2
#define DEPOSED 3

/* The kinds of record. The first is A's TAKE, which opens the first timeline. */
MASK next = 2, writes, refusals, fences, resumes, takes = 1, forced, releases, deposals;
MASK own[2];
#define ROUNDS (writes | fences | resumes | takes)
#define SHARED (ROUNDS | refusals)
#define CHANGES (takes | releases | deposals)
#define LOW(mask) ((mask) & -(mask))

MASK log[2], tail[2];     /* The ordering group's: committed, and not yet. */
MASK inbox[2];            /* The history that it holds, applied or not. */
MASK record[2], took[2];  /* In the coordinators: the last change of role, and the last TAKE. */
MASK applied[4], held[4]; /* The rounds of each partition, and of its inbox or stream. */
#define AT(c, p) (2 * (c) + (p))
byte drawn[2];            /* The rank that a forced promotion drew. */

MASK asked[2], ready[2], released[2]; /* Messages, by their sender: the openings or fences named. */
MASK releasedAt[2];                   /* The fence that its last RELEASE names. */
MASK lateRecord[2];                   /* What a replaced primary was about to record. */
bool linked = true;

bool ownFence[2];                   /* The primary has logged the last fence itself. */
bool owesJump[2];                   /* No round has been committed since a forced recovery. */
bool forgot[2], deposedInMemory[2]; /* Only for weakenings that keep a role in memory. */

byte wanted = NOBODY; /* The target of the operator's last command, until that ends. */
bool forcing;
byte requests, commands, faults;

/* These only serve the properties. */
MASK committed = 1, acknowledged[3], atRelease; /* Acknowledged in the history of each rank. */
byte stays = NOBODY;                            /* Whom a command that ran alone has promoted. */
bool overlapped, saidDeposed[2];

/* These follow from the rest. */
byte role[2], loggedRole[2], rank[2];    /* The role with the uncommitted records, and without. */
MASK change[2], fence[2];                /* Its own last committed change of role, and fence. */
MASK opening[2], last[2];                /* Its history's last TAKE or RESUME, and last record. */
MASK due[2], floor[2];                   /* The next record to cut, and the last that a partition has. */
bool recorded[2];                        /* The log and the coordinators agree. */

hidden int x, y;
hidden byte i, k;

inline top(mask, highest) {
  x = mask; x = x | x >> 1; x = x | x >> 2; x = x | x >> 4; x = x | x >> 8; x = x | x >> 16;
  highest = x - (x >> 1)
}

#define ROLE_AFTER(r) \
  ((r) & (takes | resumes) -> OPEN : ((r) & fences -> FENCED : ((r) & deposals -> DEPOSED : FOLLOWING)))
#define CONTROL (CHANGES | fences | resumes)
#define ACTS(c) (recorded[c] && !deposedInMemory[c])
#define JUDGED(c) (RULE(JUDGES_BY_THE_COMMITTED) -> role[c] : loggedRole[c])
#define TAKES_WRITES(c) (ACTS(c) && loggedRole[c] != FOLLOWING && (tail[c] & deposals) == 0 && \
  (JUDGED(c) == OPEN || (!RULE(FENCE_IN_MEMORY) && role[c] == FENCED && forgot[c])))
#define UNDECIDED(c) (loggedRole[c] == FENCED && ACTS(c) && \
  (tail[c] == 0 || (!RULE(DECIDES_TWICE) && role[c] == FENCED)))
#define MAY_RELEASE(c) (linked && UNDECIDED(c) && (ownFence[c] || !RULE(RELEASES_AN_INHERITED_FENCE)))
#define FOLLOWS(c) (role[c] == FOLLOWING && tail[c] == 0 && ACTS(c))
#define MAY_TAKE(c) (FOLLOWS(c) && (last[c] > change[c] || !RULE(TAKES_A_TIMELINE_TWICE)))
#define BOTH(array, c, rounds) (((rounds) & ROUNDS & ~(array[AT(c, 0)] & array[AT(c, 1)])) == 0)
#define ALL_APPLIED(c, rounds) (ALONE(c) || BOTH(applied, c, rounds))
#define ALL_HELD(c, rounds) (PARTS + PARTS_B == 0 || BOTH(held, c, rounds))
#define ANY_APPLIED(c) (ALONE(c) -> 1 : applied[AT(c, 0)] | applied[AT(c, 1)])
#define SAYS_READY(c) (FOLLOWS(c) && (last[c] & fences & own[OTHER(c)]) && \
  (ALL_APPLIED(c, log[c]) || !RULE(READY_BEFORE_APPLYING)))
#define SAYS_RELEASED(c) (loggedRole[c] == FOLLOWING && change[c] != 0 && \
  (recorded[c] || !RULE(TELLS_BEFORE_RECORDING)))
#define SHIPS(c) (linked && !RELAYS(c) && FOLLOWS(c) && rank[c] == rank[OTHER(c)] && \
  (took[OTHER(c)] > change[c] || !RULE(COPIES_AN_OLDER_TIMELINE)) && \
  (loggedRole[OTHER(c)] != FOLLOWING || RULE(STOPS_SHIPPING_AT_RELEASE)))
#define STREAM(c) ((log[OTHER(c)] | (RULE(SHIPS_UNCOMMITTED) -> 0 : tail[OTHER(c)])) & SHARED)
#define DIVERGED(c) (RULE(NO_CHECK_OF_THE_LOG) && (inbox[c] & ~STREAM(c)) != 0)
#define DEPOSES(c, d) (rank[c] != 0 && recorded[c] && (RULE(ANYONE_DEPOSES) -> \
  (RULE(ONLY_A_DESCENDANT_DEPOSES) -> rank[c] > rank[d] : rank[d] == 0) : 1))

inline append(c, kind) {
  kind = kind | next; own[c] = own[c] | next; tail[c] = tail[c] | next;
  assert(next < 1 << RECORDS);
  next = next << 1
}

#define SWAP(array, c) y = array[AT(c, 0)]; array[AT(c, 0)] = array[AT(c, 1)]; array[AT(c, 1)] = y
#define PROGRESS(p) (applied[AT(A, p)] + applied[AT(B, p)] + 2 * (held[AT(A, p)] + held[AT(B, p)]))

inline derive() {
  if /* The two partitions are alike, so one order of them stands for both. */
  :: PROGRESS(0) < PROGRESS(1) -> SWAP(applied, A); SWAP(applied, B); SWAP(held, A); SWAP(held, B)
  :: else
  fi;
  for (i : A .. B) {
    top((log[i] | tail[i]) & own[i] & CONTROL, y); role[i] = ROLE_AFTER(y);
    top(log[i] & own[i] & CONTROL, y); loggedRole[i] = ROLE_AFTER(y);
    top(log[i] & own[i] & CHANGES, change[i]);
    top(log[i] & own[i] & fences, fence[i]);
    top(log[i] & (takes | resumes), opening[i]);
    top(log[i] & SHARED, last[i]);
    top(ANY_APPLIED(i), floor[i]);
    y = inbox[i] & ~(2 * last[i] - 1); due[i] = LOW(y);
    ownFence[i] = ownFence[i] && role[i] == FENCED;
    recorded[i] = record[i] == change[i] || (!RULE(IGNORES_THE_RECORD) && record[i] > change[i]);
    rank[i] = ((log[i] | record[i]) & own[i] & forced -> drawn[i] : 0);
    ready[i] = ready[i] | (SAYS_READY(i) -> last[i] : 0);
    released[i] = released[i] | (SAYS_RELEASED(i) -> releasedAt[i] : 0);
    asked[i] = asked[i] | (wanted == i && !forcing && !RELAYS(i) && FOLLOWS(i) -> opening[i] : 0);
    saidDeposed[i] = saidDeposed[i] || deposedInMemory[i] || (record[i] & deposals) != 0
  };
  skip /* A loop may not end a d_step. */
}

#define NEXT_ROUND(c, p) LOW(log[c] & ROUNDS & ~applied[AT(c, p)])
/* A source of one group can give up rounds that a follower shows, until an image replaces them. */
#define WHOLE(c, p) ((applied[AT(c, p)] & ~log[c]) == 0 || (ALONE(OTHER(c)) && NEXT_ROUND(c, p) != 0))

inline check() {
  REQUIRE(oneWriter, !(TAKES_WRITES(A) && TAKES_WRITES(B) && rank[A] == rank[B]));
  for (i : A .. B) {
    REQUIRE(nothingLost, !TAKES_WRITES(i) || (acknowledged[rank[i]] & ~log[i]) == 0);
    REQUIRE(onlyCommitted, (log[i] & ~committed) == 0);
    REQUIRE(staysDeposed, !(saidDeposed[i] && TAKES_WRITES(i)));
    REQUIRE(staysPromoted, stays != i || role[i] != FENCED || !ACTS(i));
    REQUIRE(notTorn, WHOLE(i, 0) && WHOLE(i, 1) && ALL_HELD(i, log[i] & ~own[i]))
  };
  skip
}

inline release(c) {
  REQUIRE(lossIsMarked, !owesJump[c]);
  append(c, releases); releasedAt[c] = fence[c]; atRelease = log[c] & SHARED
}

inline take(c) {
  REQUIRE(sameLog, (log[c] & SHARED) == atRelease);
  append(c, takes)
}

/* A partition logs a merge after its last round whenever it may. */
#define MERGES(c, p) ((applied[AT(c, p)] & own[c] & (RULE(MERGES_WHILE_FENCED) -> ~fences : -1)) > \
  (applied[AT(c, p)] & (~own[c] | (RULE(MERGES_WHILE_FENCED) -> fences : 0))))
#define NEXT_COPY(c, p) LOW((ALONE(OTHER(c)) -> log[OTHER(c)] & ROUNDS : applied[AT(OTHER(c), p)]) & ~held[AT(c, p)])

inline partitionStep(c, p) {
  if
  :: d_step { /* PUBLISH its own primary's round, or APPLY one that was cut. */
       !ALONE(c) && NEXT_ROUND(c, p) != 0 && recorded[c] ->
       y = NEXT_ROUND(c, p);
       REQUIRE(sameSegments, (y & own[c]) != 0 || !MERGES(c, p));
       applied[AT(c, p)] = (applied[AT(c, p)] | y) & (ALONE(OTHER(c)) -> log[c] : -1);
       held[AT(c, p)] = (y & own[c] -> applied[AT(c, p)] : held[AT(c, p)]) }
  :: d_step { /* COPY */
       PARTS + PARTS_B > 0 && SHIPS(c) && NEXT_COPY(c, p) != 0 ->
       held[AT(c, p)] = held[AT(c, p)] | NEXT_COPY(c, p) }
  fi
}

inline step(c) {
  if
  :: d_step { /* The group commits a record, and its client is answered. */
       tail[c] != 0 ->
       y = LOW(tail[c]); tail[c] = tail[c] - y; log[c] = log[c] | y; committed = committed | y;
       inbox[c] = log[c] & SHARED; owesJump[c] = owesJump[c] && (y & ROUNDS) == 0;
       acknowledged[rank[c]] = acknowledged[rank[c]] | (y & (writes | refusals)) }
  :: d_step { /* A change of role goes from the log to the coordinators. */
       record[c] < change[c] -> record[c] = change[c]; took[c] = (change[c] & takes -> change[c] : took[c]) }
  :: d_step { /* Or back, after a forced recovery. */
       record[c] > change[c] && RULE(IGNORES_THE_RECORD) ->
       log[c] = log[c] | record[c]; inbox[c] = log[c] & SHARED }
  :: d_step { /* The empty round with which a forced primary opens. */
       owesJump[c] && TAKES_WRITES(c) && tail[c] == 0 -> append(c, resumes) }
  :: partitionStep(c, 0)
  :: partitionStep(c, 1)
  :: d_step { /* COPY */
       SHIPS(c) && !DIVERGED(c) && (STREAM(c) & ~inbox[c]) != 0 ->
       inbox[c] = inbox[c] | LOW(STREAM(c) & ~inbox[c]) }
  :: d_step { /* RESYNC, which cuts.pml has in full. */
       SHIPS(c) && DIVERGED(c) ->
       inbox[c] = inbox[c] & STREAM(c);
       log[c] = (took[OTHER(c)] > change[c] -> log[c] : log[c] & (inbox[c] | ~SHARED)) }
  :: d_step { /* CUT */
       FOLLOWS(c) && due[c] != 0 && (ALL_HELD(c, due[c]) || !RULE(CUTS_WITHOUT_PARTITIONS)) ->
       log[c] = (log[c] & ~SHARED) | (inbox[c] & (2 * due[c] - 1)) }
  :: d_step { /* The command runs, or runs again: FENCE. */
       linked && wanted == OTHER(c) && !forcing && FOLLOWS(OTHER(c)) && !RELAYS(OTHER(c)) &&
       rank[c] == rank[OTHER(c)] && opening[OTHER(c)] == opening[c] && role[c] == OPEN && TAKES_WRITES(c) ->
       ownFence[c] = true; append(c, fences) }
  :: d_step { /* Ready: RELEASE. */
       MAY_RELEASE(c) && tail[c] == 0 && SAYS_READY(OTHER(c)) && last[OTHER(c)] == fence[c] -> release(c) }
  :: d_step { /* Released: TAKE. */
       linked && MAY_TAKE(c) && SAYS_RELEASED(OTHER(c)) && last[c] == releasedAt[OTHER(c)] &&
       (RULE(TELLS_ONCE) || !forgot[OTHER(c)]) -> take(c) }
  :: d_step { /* No Ready can come, or none will: RESUME. */
       UNDECIDED(c) && tail[c] == 0 && RULE(NEVER_RESUMES) &&
       (!MAY_RELEASE(c) || loggedRole[OTHER(c)] == DEPOSED) -> append(c, resumes) }
  :: atomic { /* A forced TAKE. Its rank is random, so either of two may win. */
       wanted == c && forcing && FOLLOWS(c) ->
       if
       :: drawn[OTHER(c)] != 1 -> drawn[c] = 1
       :: drawn[OTHER(c)] != 2 -> drawn[c] = 2
       fi;
       d_step { forced = forced | next; append(c, takes) } }
  :: d_step { /* Deposed, which is repeated until it is answered. */
       linked && DEPOSES(OTHER(c), c) && role[c] != DEPOSED && !saidDeposed[c] && tail[c] == 0 && recorded[c] ->
       if
       :: RULE(DEPOSED_IN_MEMORY) -> append(c, deposals)
       :: else -> deposedInMemory[c] = true
       fi }
  :: d_step { /* The command ends. */
       wanted == c && ((role[c] == OPEN && TAKES_WRITES(c)) || role[c] == DEPOSED ||
         (RELAYS(c) && FOLLOWS(c) && !forcing)) ->
       stays = (overlapped -> NOBODY : c); wanted = NOBODY; forcing = false }
  fi
}

inline takeOver(c) {
  faults++; tail[c] = 0; ownFence[c] = false; deposedInMemory[c] = false;
  forgot[c] = !RULE(FENCE_IN_MEMORY) || !RULE(TELLS_ONCE);
  lateRecord[c] = (!RULE(RECORDS_IN_ANY_EPOCH) && record[c] < change[c] -> change[c] : lateRecord[c])
}

/* In a cluster of one group, the jump is the record that opens the forced epoch. */
#define MAY_ASK(c) (requests < REQUESTS && !(ALONE(c) && owesJump[c]))
#define LOSABLE(c) (log[c] >= 2 * floor[c])

inline chance(c) {
  if
  :: d_step { MAY_ASK(c) && TAKES_WRITES(c) -> requests++; append(c, writes) }
  :: d_step {
       MAY_ASK(c) && (TAKES_WRITES(c) || (!RULE(REFUSES_WHILE_FENCED) && role[c] == FENCED)) ->
       requests++; append(c, refusals) }
  :: d_step { /* A command, which may replace one that is running. */
       commands < COMMANDS && wanted != c && (wanted != NOBODY || role[c] != OPEN) ->
       commands++; overlapped = overlapped || wanted != NOBODY; wanted = c; forcing = false; stays = NOBODY }
  :: d_step {
       FORCE && commands < COMMANDS && role[c] == FOLLOWING && !(wanted == c && forcing) ->
       commands++; overlapped = overlapped || wanted != NOBODY; wanted = c; forcing = true; stays = NOBODY }

  /* Late messages. */
  :: d_step {
       linked && role[c] == OPEN && TAKES_WRITES(c) && (tail[c] & CONTROL) == 0 &&
       (asked[OTHER(c)] & (RULE(ANY_REQUEST) -> opening[c] : -1)) != 0 -> ownFence[c] = true; append(c, fences) }
  :: d_step {
       MAY_RELEASE(c) && (tail[c] & releases) == 0 &&
       ((ready[OTHER(c)] & (RULE(ANY_READY) -> fence[c] : -1)) != 0 ||
        (!RULE(DRAINS_TO_THE_SEQ) && (log[c] & writes & ~log[OTHER(c)]) == 0)) -> release(c) }
  :: d_step {
       linked && MAY_TAKE(c) &&
       ((released[OTHER(c)] & (RULE(ANY_RELEASE) -> last[c] : -1)) != 0 ||
        (!RULE(DRAINS_TO_THE_SEQ) && released[OTHER(c)] != 0 && change[c] == 0) ||
        (!RULE(TAKES_AT_THE_FENCE) && SAYS_READY(c))) ->
       if
       :: RULE(TAKES_AT_THE_FENCE) && RULE(DRAINS_TO_THE_SEQ) && RULE(ANY_RELEASE) -> take(c)
       :: else -> append(c, takes)
       fi }
  :: d_step {
       (lateRecord[c] & releases) != 0 ->
       released[c] = released[c] | releasedAt[c]; record[c] = lateRecord[c]; lateRecord[c] = 0 }

  /* Faults. */
  :: d_step { /* The fence times out. */
       faults < FAULTS && UNDECIDED(c) && RULE(NEVER_RESUMES) -> faults++; append(c, resumes) }
  :: d_step { /* A takeover, or a restart of the whole group. It keeps what the group may commit. */
       faults < FAULTS && (tail[c] != 0 || role[c] == FENCED || WEAK != 0) -> takeOver(c) }
  :: atomic { /* A forced recovery gives up any records after those that a partition has applied. */
       faults < FAULTS && LOSABLE(c) ->
       d_step { takeOver(c); owesJump[c] = true };
       do
       :: d_step {
            top(log[c], y); log[c] = log[c] - y;
            /* Losing the cut of an image brings back the state that it was to replace. */
            log[c] = log[c] | (log[c] < floor[c] -> ANY_APPLIED(c) : 0); inbox[c] = log[c] & SHARED;
            for (k : 0 .. 1) { held[AT(c, k)] = held[AT(c, k)] & (ALONE(c) -> log[c] : -1) };
            /* The operator gives up what it wrote, and if it is one group, what it has taken over. */
            for (k : 0 .. 2) {
              acknowledged[k] = acknowledged[k] & ~(y & (ALONE(c) && took[c] > y -> -1 : own[c]))
            };
            skip };
          if
          :: LOSABLE(c)
          :: break
          fi
       od }
  fi
}

/* Forced recoveries have taken a released fence from both logs, so only a forced promotion is left. */
#define ORPHANED(c) (PARTS + PARTS_B == 0 && owesJump[A] && owesJump[B] && SAYS_RELEASED(c) && \
  record[OTHER(c)] < releasedAt[c] && (releasedAt[c] & (log[A] | log[B])) == 0)

active proctype world() {
  d_step {
    own[A] = 1; record[A] = 1; took[A] = 1;
    for (i : A .. B) { log[i] = 1; inbox[i] = 1 };
    for (i : 0 .. 3) { applied[i] = 1; held[i] = 1 };
    derive()
  };
end:
  do
  :: atomic {
       if
       :: step(A); STEPPED(true)
       :: step(B); STEPPED(true)
       :: else ->
          d_step {
            STEPPED(false);
            REQUIRE(finishes, role[A] != FENCED && role[B] != FENCED && !(wanted != NOBODY && forcing) &&
              (!linked || ORPHANED(A) || ORPHANED(B) || (wanted == NOBODY && TAKES_WRITES(A) + TAKES_WRITES(B) == 1 &&
                (rank[A] != rank[B] || (RELAYS(A) && role[A] == FOLLOWING) ||
                 ((log[A] ^ log[B]) & (writes | acknowledged[0])) == 0))))
          }
       fi;
       d_step { derive(); check() }
     }
  :: atomic {
       if
       :: chance(A)
       :: chance(B)
       :: d_step { faults < FAULTS && linked -> faults++; linked = false }
       fi;
       d_step { STEPPED(false); derive(); check() }
     }
  od
}
