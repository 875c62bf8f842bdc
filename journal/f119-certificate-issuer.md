# F119: a server ignored the issuer of its certificate

**Found.** By a model acting as an independent tester. Nodes loaded a certificate of another CA and became unreachable.
They also stayed ready after their CA had expired, if the bundle had a later one.

**Cause.** Nothing related the certificate to the bundle, and the CA's expiry was the latest in the bundle.

**Fix.** A server refuses a reload after which its bundle would no longer have its issuer. The expiry is that of the
certificate's own chain.

**Cost.** `quoreg_tls_ca_expiry_timestamp_seconds` now reports that expiry.

**Test.** `security.TestF119ServerKeepsTheCertificateThatItsBundleTrusts`, `security.TestF119ValidityEndsWithTheIssuer`.

**Independent check.** A second model showed that the first fix still accepted a wrong intermediate, and any files once
the previous ones had expired, and that it omitted the supervisor. All three are now checked.
