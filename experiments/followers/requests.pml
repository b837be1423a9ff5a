/*
 * What is a client told about one batch, while the clusters change roles? It tries up to TRIES
 * times with a key, or once without, at either cluster. It may settle the key, and read `fresh`.
 *
 * The roles change as promotion.pml shows that they do. A forwarded request may be lost or late.
 * A connection delivers it at most once, so only its sender can repeat it.
 */
#include "common.h"
#ifndef TRIES
#define TRIES 2
#endif
#ifndef FENCES
#define FENCES 2
#endif

mtype = {
  PASSES_ON_AGAIN, DROPS_THE_KEY, DROPS_THE_DEADLINE, RESENDS_AFTER_SILENCE, SILENCE_IS_UNAVAILABLE,
  FOLLOWER_SETTLES, KEYS_STAY_BEHIND, FOLLOWER_VOUCHES_FOR_FRESH, VOUCHES_FOR_EARLIER_TRIES,
  VOUCHES_BEFORE_DEPOSING, TRUSTS_THE_SETTLES_HEADER, HELD_REQUESTS_CROSS_HISTORIES, LINK_CROSSES_HISTORIES,
  VOUCHES_WITHOUT_A_LEASE, FORCES_WITHIN_A_LEASE
};
hidden byte noLoop, appliedOnce, refusalIsFinal, unavailableIsTrue, keepsTheDeadline, neverApplied;
hidden byte freshSeesAll, keepsToItsHistory;

#define FOLLOWING 0
#define OPEN 1
#define FENCED 2
#define DEPOSED 3
byte role[2], fences;
bool released[2];  /* This cluster may TAKE. */
byte history[2];   /* 0, or 1 after a forced promotion. */
bool oldHasStopped;
bool leased[2];    /* The other cluster has promised this one not to be forced yet. */

/* Each cluster's state, as its ordering group has committed it. */
#define APPLIED 1
#define REFUSED 2
byte answer[2], times[2];

/* The client. */
#define ANY 2
bool keyed;
byte named;        /* The history in its Tessera-Cluster header, if any. */
byte tries;
bool triedEarly;   /* Its first try was before the forced promotion, */
bool triedWhileOldRan; /* or before the old region had answered Deposed. */
bool toldNeverApplied, settledByTheOld;
bool toldRefused[2], acknowledged[2], appliedIn[2]; /* By history. */

/* Its requests. The last is the settle, and the one before it a copy that a sender has made. */
#define REQUESTS (TRIES + 2)
#define COPY TRIES
#define SETTLE (TRIES + 1)
#define UNUSED 0
#define HELD 1     /* At the cluster that the client asked. */
#define SENT 2     /* On its way to the other. */
#define OVER 3
byte state[REQUESTS], at[REQUESTS], hops[REQUESTS], enteredIn[REQUESTS];
bool expired[REQUESTS], toldUnavailable[REQUESTS];

inline finish(r) {
  state[r] = OVER; at[r] = 0; hops[r] = 0; enteredIn[r] = 0; expired[r] = false; toldUnavailable[r] = false
}

#define VOUCHES(c) (history[c] == 0 || !triedWhileOldRan || !RULE(VOUCHES_FOR_EARLIER_TRIES) || \
  (!triedEarly && (!RULE(VOUCHES_BEFORE_DEPOSING) || (!RULE(TRUSTS_THE_SETTLES_HEADER) && named != ANY))))

inline execute(r, c) {
  REQUIRE(keepsToItsHistory, named == ANY || named == history[c] || r == SETTLE);
  if
  :: r == SETTLE ->
     answer[c] = (answer[c] == 0 -> REFUSED : answer[c]);
     toldRefused[history[c]] = answer[c] == REFUSED;
     toldNeverApplied = answer[c] == REFUSED && VOUCHES(c) &&
       (history[c] == 1 || leased[c] || !RULE(VOUCHES_WITHOUT_A_LEASE));
     REQUIRE(neverApplied, !toldNeverApplied || !appliedIn[1]);
     settledByTheOld = history[c] == 0
  :: r != SETTLE && (!keyed || answer[c] == 0 || (state[r] == SENT && !RULE(DROPS_THE_KEY))) ->
     REQUIRE(keepsTheDeadline, !expired[r]);
     REQUIRE(unavailableIsTrue, !toldUnavailable[r]);
     times[c]++; appliedIn[history[c]] = true; acknowledged[history[c]] = true;
     answer[c] = (keyed && answer[c] == 0 -> APPLIED : answer[c])
  :: else
  fi;
  finish(r)
}

#define HERE(r) at[r]
#define THERE(r) OTHER(at[r])
#define MAY_START(r, c) (enteredIn[r] == history[c] || \
  !(state[r] == HELD -> RULE(HELD_REQUESTS_CROSS_HISTORIES) : RULE(LINK_CROSSES_HISTORIES)))

inline enter(r, c) {
  state[r] = HELD; at[r] = c; enteredIn[r] = history[c]
}

inline request(r) {
  if
  :: d_step {
       state[r] == HELD && role[HERE(r)] == OPEN && MAY_START(r, HERE(r)) && !expired[r] -> execute(r, HERE(r)) }
  :: d_step {
       state[r] == HELD && r == SETTLE && role[HERE(r)] == FOLLOWING && !RULE(FOLLOWER_SETTLES) ->
       execute(r, HERE(r)) }
  :: d_step { state[r] == HELD && role[HERE(r)] == FOLLOWING && !expired[r] -> state[r] = SENT; hops[r] = 1 }
  :: d_step {
       state[r] == SENT && role[THERE(r)] == OPEN && MAY_START(r, THERE(r)) &&
       (!expired[r] || !RULE(DROPS_THE_DEADLINE)) -> execute(r, THERE(r)) }
  :: d_step { /* Bounced: it was not taken, so the cluster that was asked has it again. */
       state[r] == SENT && role[THERE(r)] != OPEN ->
       if
       :: RULE(PASSES_ON_AGAIN) || role[THERE(r)] != FOLLOWING -> state[r] = HELD; hops[r] = 0
       :: else -> at[r] = THERE(r); hops[r]++; REQUIRE(noLoop, hops[r] < 3)
       fi }
  :: d_step { (state[r] == HELD || state[r] == SENT) -> finish(r) } /* Lost, refused, or its node died. */
  :: d_step { (state[r] == HELD || state[r] == SENT) && r != SETTLE && !expired[r] -> expired[r] = true }
  :: d_step { /* The sender has heard nothing. */
       state[r] == SENT && r < TRIES && !RULE(SILENCE_IS_UNAVAILABLE) -> toldUnavailable[r] = true }
  :: d_step {
       state[r] == SENT && r < TRIES && state[COPY] == UNUSED && !RULE(RESENDS_AFTER_SILENCE) ->
       enter(COPY, at[r]); enteredIn[COPY] = enteredIn[r] }
  fi
}

#define ADMITS(c) (role[c] != DEPOSED && (named == ANY || named == history[c]))
#define LEVEL(c) (times[c] == times[OTHER(c)] && (answer[c] == answer[OTHER(c)] || !RULE(KEYS_STAY_BEHIND)))

inline cluster(c) {
  if
  :: d_step {
       tries < (keyed -> TRIES : 1) && ADMITS(c) ->
       triedEarly = triedEarly || (tries == 0 && history[A] + history[B] == 0);
       triedWhileOldRan = triedWhileOldRan || (tries == 0 && !oldHasStopped);
       enter(tries, c); tries++ }
  :: d_step { /* Even a client that names a history may settle at another, once it has reconnected. */
       keyed && tries > 0 && state[SETTLE] == UNUSED && role[c] != DEPOSED &&
       (named == ANY || named <= history[c]) -> enter(SETTLE, c) }
  :: d_step { /* `fresh`: this cluster vouches for its own state. */
       (role[c] == OPEN || role[c] == FENCED || (role[c] == FOLLOWING && !RULE(FOLLOWER_VOUCHES_FOR_FRESH))) ->
       REQUIRE(freshSeesAll, !acknowledged[history[c]] || times[c] > 0) }

  :: d_step { /* A cut. A batch and its key come together. */
       role[c] == FOLLOWING && !released[c] && !released[OTHER(c)] && history[c] == history[OTHER(c)] ->
       times[c] = times[OTHER(c)]; answer[c] = (RULE(KEYS_STAY_BEHIND) -> answer[OTHER(c)] : 0) }
  :: d_step { role[c] == OPEN && fences < FENCES -> fences++; role[c] = FENCED }
  :: d_step { role[c] == FENCED -> role[c] = OPEN }
  :: d_step {
       role[c] == FENCED && LEVEL(OTHER(c)) && history[c] == history[OTHER(c)] && role[OTHER(c)] != DEPOSED ->
       role[c] = FOLLOWING; released[OTHER(c)] = true }
  :: d_step { role[c] == FOLLOWING && released[c] -> role[c] = OPEN; released[c] = false }
  :: d_step { history[c] == history[OTHER(c)] && !leased[c] -> leased[c] = true }
  :: d_step { leased[c] -> leased[c] = false }
  :: d_step { /* A forced promotion. */
       role[c] == FOLLOWING && history[A] + history[B] == 0 && (!leased[OTHER(c)] || !RULE(FORCES_WITHIN_A_LEASE)) ->
       role[c] = OPEN; history[c] = 1; released[c] = false }
  :: d_step { history[c] < history[OTHER(c)] && role[c] != DEPOSED -> role[c] = DEPOSED; oldHasStopped = true }
  fi
}

active proctype world() {
  atomic {
    role[A] = OPEN;
    select (named : 0 .. ANY);
    if
    :: keyed = true
    :: skip
    fi
  };
end:
  do
  :: atomic {
       if
       :: cluster(A) :: cluster(B)
       :: request(0) :: request(1) :: request(2) :: request(3)
#if TRIES > 2
       :: request(4)
#endif
       fi;
       d_step {
         REQUIRE(appliedOnce, times[A] <= 1 && times[B] <= 1);
         REQUIRE(refusalIsFinal, !(toldRefused[0] && appliedIn[0]) && !(toldRefused[1] && appliedIn[1]));
         /* The stated window: a try that names no history may start in the new one after the old has settled its key. */
         REQUIRE(neverApplied, !toldNeverApplied || !(appliedIn[0] || (appliedIn[1] && !(settledByTheOld && named == ANY))))
       }
     }
  od
}
