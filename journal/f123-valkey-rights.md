# F123: rights differed from Valkey's

**Found.** By a model acting as an independent tester. Two selectors together permitted an MGET that neither permits.
`%W~` did not permit EXISTS, TYPE and STRLEN. A pattern with U+3000 stopped the start.

**Cause.** Each name was checked against all selectors separately. Every read needed a read pattern. Lines were split at
Unicode white space.

**Fix.** One selector must permit all names of a command. Commands that read only metadata accept either kind of
pattern. Only ASCII white space separates rules.

**Cost.** A command whose names need two selectors is now refused.

**Test.** `gateway.TestF123PatternsAreThoseOfValkey`, `gateway.TestF123OneSelectorMustPermitAllNames`.
