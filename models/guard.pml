/* -DREMOVED_GUARD=NAME replaces one condition by `true`. Every model must then have a counterexample. */
#ifndef REMOVED_GUARD
#define REMOVED_GUARD 0
#endif
#define GUARD(name, condition) (REMOVED_GUARD == name || (condition))

/* Sets of small numbers are bit masks. */
#define BIT(member) (1 << (member))
#define CONTAINS(set, member) (((set) & BIT(member)) != 0)
