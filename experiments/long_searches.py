#!/usr/bin/env python3
"""A model of four event loops under searches of lognormal cost, with and without a look at the sockets
during a long one. It has no collector, and late reads let none pass. See journal/replica-tail.md."""
import collections, heapq, math, random

LOOPS, ROUND_MS, WAKE_MS, SEARCHES = 4, 1, 0.05, 60_000
ARRIVE, WAKE, FINISH, ATTEND = range(4)


def latencies(mean_ms, busy, attend_ms):
    draw, now, events = random.Random(1), 0, []
    for _ in range(SEARCHES):
        now += draw.expovariate(busy * LOOPS / mean_ms)
        loop = draw.randrange(LOOPS)
        cost = min(16 * mean_ms, draw.lognormvariate(math.log(mean_ms) - 0.5, 1))
        heapq.heappush(events, (now, ARRIVE, loop, cost))
    unread, queued, unsent = ([collections.deque() for _ in range(LOOPS)] for _ in range(3))
    idle, behind, round_start, running = [True] * LOOPS, [False] * LOOPS, [0] * LOOPS, [None] * LOOPS
    took = []

    def wake(loop):
        was_idle, idle[loop] = idle[loop], False
        if was_idle:
            heapq.heappush(events, (now + WAKE_MS, WAKE, loop, 0))
        return was_idle

    def attend(loop, in_hand):
        queued[loop].extend(unread[loop])
        took.extend(now - arrived for arrived in unsent[loop])
        unread[loop].clear(), unsent[loop].clear()
        behind[loop] = len(queued[loop]) + in_hand > 1
        wanted = (len(queued[loop]) + in_hand) // 2
        for other in range(LOOPS):
            wanted -= wanted > 0 and wake(other)

    def go_on(loop, new_round):
        if new_round or now - round_start[loop] >= ROUND_MS:
            attend(loop, 0)
            round_start[loop] = now
        behind[loop] &= bool(queued[loop])
        sources = [queued[loop]] + [queued[other] for other in range(LOOPS) if behind[other]]
        running[loop] = next((source.popleft() for source in sources if source), None)
        if running[loop]:
            cost = running[loop][1]
            heapq.heappush(events, (now + cost, FINISH, loop, 0))
            for look in range(1, int(cost / attend_ms) + 1):
                heapq.heappush(events, (now + look * attend_ms, ATTEND, loop, 0))
        elif unread[loop] or unsent[loop]:
            go_on(loop, True)
        else:
            idle[loop] = True

    while events:
        now, kind, loop, cost = heapq.heappop(events)
        if kind == ARRIVE:
            unread[loop].append((now, cost, loop))
            wake(loop)
        elif kind == ATTEND:
            attend(loop, 1)
        else:
            if kind == FINISH:
                arrived, _, owner = running[loop]
                unsent[owner].append(arrived)
                wake(owner)
            go_on(loop, kind == WAKE)
    return sorted(took)


for mean_ms in (0.45, 1.3):
    for busy in (0.75, 0.9):
        for attend_ms in (math.inf, 2):
            took = latencies(mean_ms, busy, attend_ms)
            late = 100 * sum(ms > 20 for ms in took) / len(took)
            print(f"mean {mean_ms} ms, {busy:.0%} busy, looks every {attend_ms} ms: p99 {took[len(took) * 99 // 100]:.1f} ms, {late:.2f}% late")
