/* A failed search names the property, which is a hidden byte. ONLY=NAME checks no other. */
#ifdef ONLY
#define REQUIRE(property, condition) ONLY = true; property = (condition); assert(ONLY)
#else
#define REQUIRE(property, condition) property = (condition); assert(property)
#endif

/* The switch WEAK=NAME weakens one rule. With none, the design is as journal/followers.md has it. */
#ifndef WEAK
#define WEAK 0
#endif
#define RULE(weakening) (WEAK != weakening)

/* CYCLES checks that the protocol's own steps cannot go on for ever, so that they reach an end. */
#ifdef CYCLES
bool stepped;
ltl stepsEnd { [] <> !stepped }
#define STEPPED(value) stepped = value
#else
#define STEPPED(value) skip
#endif

#define A 0
#define B 1
#define OTHER(c) (1 - (c))
#define MIN(x, y) ((x) < (y) -> (x) : (y))
#define MAX(x, y) ((x) > (y) -> (x) : (y))
