/*
 * Does a follower of another layout ever show, or get promoted at, a state that the source never
 * had? The source has FROM partitions and the follower TO, and each has an ordering group.
 *
 * Every round changes every listing, so any two rounds in one snapshot are a torn batch. A stream
 * is what one follower's partition copies of one source's partition. Its inbox has the rounds from
 * `first` to `newest`. A report may arrive at any later time, any number of times, or never.
 */
#include "common.h"
#ifndef FROM
#define FROM 2
#endif
#ifndef TO
#define TO 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef FAULTS
#define FAULTS 2 /* Broken streams and forced recoveries of the source. Takeovers are not counted. */
#endif
#define WINDOW 2 /* The rounds that an inbox has room for. */

mtype = {
  APPLIES_ON_ARRIVAL, APPLIES_STREAMS_APART, REPORTS_UNCOMMITTED,
  COMPARES_NUMBERS, CUTS_WITHOUT_THE_KEYS, KEYS_ON_ARRIVAL, IMAGE_WITHOUT_RESYNC, KEEPS_OLD_REPORTS,
  DROPS_BEFORE_APPLYING, IMAGES_APART, FORCES_WITHOUT_A_POLL, KEEPS_OTHERS_LISTINGS,
  FEED_KEEPS_OTHERS_IDS
};
hidden byte notTorn, cutIsHeld, sameKeys, eachListingOnce, feedIsExact, newestPoint, finishes;

#define STREAMS (FROM > TO -> FROM : TO)
#define SOURCE_OF(s) ((s) % FROM)
#define GROUP_OF(s) ((s) % TO)
#define BIT(r) (1 << (r))
#define SPAN(from, to) ((from) > (to) -> 0 : BIT((to) + 1) - BIT(from))
#define ORDERING 4 /* The index of the ordering group's stream. */

/* The source. */
byte decided, published[4];
bool lost;

/* The follower's groups. */
byte first[5] = 1, newest[5], applied[5];
bool uncommitted[5];   /* The newest round in the inbox is not yet committed in the group. */
byte givenUp;          /* The rounds in the ordering group's inbox that the source has given up. */
bool behindResync[4];  /* The partition has not logged the last RESYNC. */
bool needsImage[5];
byte listings[4], changes[4];

/* The follower's primary. */
byte cut, imageRound;
bool broken, promoted;
byte reported[4];      /* Every round that a report of this RESYNC has named. */

byte faults, heldAtTheLoss;

/* These follow from the rest. */
byte holds[4], common, trulyCommon, slowest, quickest;
bool inStep[4];
hidden byte i, j, ids, truth[4];

#define COMMITTED(s) (newest[s] - uncommitted[s])
#define HELD(s) SPAN(first[s], COMMITTED(s))
#define CLAIMED(s) SPAN(1, (RULE(REPORTS_UNCOMMITTED) -> COMMITTED(s) : newest[s]))
/* The ids of a partition, as a set of the hash's remainders modulo 4. */
#define IDS(p, of) ((of == 1 -> 15 : (of == 2 -> 5 : 1)) << (p))

inline derive() {
  slowest = ROUNDS; quickest = 0;
  for (i : 0 .. FROM - 1) { slowest = MIN(slowest, published[i]); quickest = MAX(quickest, published[i]) };
  for (i : 0 .. TO - 1) { holds[i] = 255; truth[i] = 255; inStep[i] = true };
  for (i : 0 .. STREAMS - 1) {
    j = GROUP_OF(i);
    holds[j] = holds[j] & CLAIMED(i); truth[j] = truth[j] & HELD(i);
    inStep[j] = inStep[j] && applied[i] == applied[j]
  };
  common = (RULE(CUTS_WITHOUT_THE_KEYS) -> HELD(ORDERING) & ~(RULE(COMPARES_NUMBERS) -> givenUp : 0) : 255);
  trulyCommon = HELD(ORDERING) & ~givenUp;
  for (i : 0 .. TO - 1) {
    reported[i] = (reported[i] | (behindResync[i] && RULE(KEEPS_OLD_REPORTS) -> 0 : holds[i])) & SPAN(cut + 1, ROUNDS);
    common = common & reported[i];
    trulyCommon = trulyCommon & (behindResync[i] -> 0 : truth[i]);
    holds[i] = truth[i]
  };
  common = common & SPAN(cut + 1, ROUNDS);
  trulyCommon = trulyCommon & SPAN(cut + 1, ROUNDS)
}

inline check() {
  for (i : 0 .. TO - 1) {
    REQUIRE(notTorn, inStep[i] && (!promoted || applied[i] <= cut));
    REQUIRE(cutIsHeld, applied[i] >= cut || (holds[i] & BIT(cut)) != 0);
    REQUIRE(eachListingOnce, applied[i] == 0 || listings[i] == IDS(i, TO));
    REQUIRE(feedIsExact, applied[i] == 0 || changes[i] == IDS(i, TO))
  };
  REQUIRE(sameKeys, (!promoted || applied[ORDERING] == cut) && (givenUp & BIT(cut)) == 0)
}

inline clear(s) {
  first[s] = applied[s] + 1; newest[s] = applied[s]; uncommitted[s] = false; needsImage[s] = true
}

#define SOURCE_HAS(s) (s == ORDERING -> decided : published[SOURCE_OF(s)])
#define EXISTS(s) (s == ORDERING || s < STREAMS)
#define PULLS(s) (EXISTS(s) && !lost && !uncommitted[s] && (s == ORDERING || !behindResync[GROUP_OF(s)]))

inline streamStep(s) {
  if
  :: d_step { /* COPY. A stream goes on only from a record that the source's log has. */
       PULLS(s) && !needsImage[s] && newest[s] < SOURCE_HAS(s) && newest[s] + 1 - first[s] < WINDOW &&
       (s != ORDERING || givenUp == 0) && !broken ->
       newest[s]++; uncommitted[s] = true }
  :: d_step { /* An image goes into the inbox too. */
       PULLS(s) && needsImage[s] && !broken ->
       j = (RULE(IMAGES_APART) -> imageRound : SOURCE_HAS(s));
       needsImage[s] = false;
       if
       :: j > applied[s] -> first[s] = j; newest[s] = j; uncommitted[s] = true
       :: else
       fi }
  :: d_step {
       EXISTS(s) && uncommitted[s] ->
       uncommitted[s] = false;
       applied[s] = (s == ORDERING && !RULE(KEYS_ON_ARRIVAL) -> newest[s] : applied[s]) }
  fi
}

inline applyTo(s, round) {
  applied[s] = round; first[s] = round + 1;
  j = GROUP_OF(s); ids = IDS(SOURCE_OF(s), FROM);
  listings[j] = listings[j] | (ids & (RULE(KEEPS_OTHERS_LISTINGS) -> IDS(j, TO) : 15));
  changes[j] = changes[j] | (ids & (RULE(FEED_KEEPS_OTHERS_IDS) -> IDS(j, TO) : 15))
}

#define DUE(g) (holds[g] & SPAN(applied[g] + 1, (RULE(APPLIES_ON_ARRIVAL) -> cut : ROUNDS)))
#define LOWEST(m) ((m) & 2 -> 1 : ((m) & 4 -> 2 : ((m) & 8 -> 3 : 4)))
#define HIGHEST(m) ((m) & 16 -> 4 : ((m) & 8 -> 3 : ((m) & 4 -> 2 : 1)))
hidden byte round;

inline groupStep(g) {
  if
  :: d_step { /* APPLY: one round, in all the group's streams. */
       g < TO && DUE(g) != 0 ->
       round = LOWEST(DUE(g));
       for (i : 0 .. STREAMS - 1) {
         if
         :: GROUP_OF(i) == g && (RULE(APPLIES_STREAMS_APART) || i == g) -> applyTo(i, round)
         :: else
         fi
       };
       skip }
  :: d_step { /* RESYNC is delivered, after the cuts before it. */
       g < TO && behindResync[g] && (applied[g] >= cut || !RULE(DROPS_BEFORE_APPLYING)) ->
       behindResync[g] = false;
       for (i : 0 .. STREAMS - 1) {
         if
         :: GROUP_OF(i) == g -> clear(i)
         :: else
         fi
       };
       skip }
  fi
}

inline cutAt(r) {
  cut = r;
  applied[ORDERING] = MAX(applied[ORDERING], MIN(cut, COMMITTED(ORDERING)));
  first[ORDERING] = cut + 1
}

inline step() {
  if
  :: d_step { !lost && decided < ROUNDS -> decided++ }
  :: d_step { !lost && published[0] < decided -> published[0]++ }
  :: d_step { !lost && FROM > 1 && published[1] < decided -> published[1]++ }
  :: d_step { !lost && FROM > 2 && published[2] < decided -> published[2]++ }
  :: d_step { !lost && FROM > 2 && published[3] < decided -> published[3]++ }
  :: streamStep(0) :: streamStep(1) :: streamStep(2) :: streamStep(3) :: streamStep(ORDERING)
  :: groupStep(0) :: groupStep(1) :: groupStep(2) :: groupStep(3)
  :: d_step { !promoted && common != 0 -> cutAt(LOWEST(common)) }
  :: d_step { !promoted && common != 0 -> cutAt(HIGHEST(common)) }
  :: d_step { /* RESYNC. The source pins the images of a round that all its groups have. */
       !lost && (broken || givenUp != 0) ->
       broken = false; givenUp = 0; imageRound = slowest; clear(ORDERING);
       for (i : 0 .. TO - 1) {
         behindResync[i] = true;
         reported[i] = (RULE(KEEPS_OLD_REPORTS) -> 0 : reported[i])
       };
       skip }
  :: d_step { /* A forced TAKE, once every group has answered. */
       lost && !promoted && (trulyCommon == 0 || !RULE(FORCES_WITHOUT_A_POLL)) ->
       promoted = true;
       REQUIRE(newestPoint, cut >= heldAtTheLoss) }
  fi
}

inline streamFault(s) {
  if
  :: d_step { /* A takeover in the follower's group drops what was not committed. */
       EXISTS(s) && uncommitted[s] ->
       uncommitted[s] = false; newest[s]--;
       if
       :: first[s] > applied[s] + 1 && first[s] > newest[s] -> clear(s)
       :: else
       fi }
  :: d_step {
       !RULE(IMAGE_WITHOUT_RESYNC) && PULLS(s) && SOURCE_HAS(s) > newest[s] + 1 ->
       first[s] = SOURCE_HAS(s); newest[s] = first[s] }
  fi
}

inline chance() {
  if
  :: streamFault(0) :: streamFault(1) :: streamFault(2) :: streamFault(3) :: streamFault(ORDERING)
  :: d_step { /* The source has reclaimed or lost records that some stream needs, or an image's pin. */
       faults < FAULTS && !lost && !broken -> faults++; broken = true }
  :: d_step { /* A forced recovery of its ordering group gives up the rounds that no partition has. */
       faults < FAULTS && !lost && decided > quickest ->
       faults++; decided = quickest;
       givenUp = givenUp | SPAN(MAX(quickest + 1, first[ORDERING]), newest[ORDERING]) }
  :: d_step { !lost -> lost = true; heldAtTheLoss = (trulyCommon -> HIGHEST(trulyCommon) : cut) }
  fi
}

active proctype world() {
  d_step { derive() };
end:
  do
  :: atomic {
       if
       :: step(); STEPPED(true)
       :: else ->
          d_step {
            STEPPED(false);
            for (i : 0 .. STREAMS - 1) { REQUIRE(finishes, applied[i] == cut) };
            REQUIRE(finishes, (lost -> promoted : cut == ROUNDS))
          }
       fi;
       d_step { derive(); check() }
     }
  :: atomic { chance(); d_step { STEPPED(false); derive(); check() } }
  od
}
