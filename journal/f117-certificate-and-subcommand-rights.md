# F117: access that the operator had not granted

**Found.** By a model acting as an independent tester. The certificate `user-default` replaced a gateway's password.
`SLOWLOG reſet`, with U+017F, needed no `@admin`.

**Cause.** The user of a password, and that of a gateway without one, are both called `default`. The rights check folded
a subcommand to lower case and its handler to upper case, which also affected COMMAND and CLUSTER.

**Fix.** A certificate can name only a user of a users file. The rights check folds to upper and then to lower case,
which covers each spelling that a handler accepts.

**Cost.** None.

**Test.** `gateway.TestF117UserCertificateDoesNotReplaceThePassword`,
`gateway.TestF117EverySpellingOfASubcommandNeedsItsRight`.
