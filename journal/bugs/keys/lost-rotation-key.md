# Losing the operator's profile ends key rotation

Listed among the known bugs of 0.5.0, from the project's own notes. It is open.

**Symptom.** After the first rotation, `rotate-keys` and `retire-keys` need `rotation-key-*.pem`. If every copy is lost, a
later theft or the authority's expiry has no remedy but a new alliance.

**Cause.** Members accept a key change only from that key, so that a stolen coordinator cannot take the alliance from its
operator.

**Why it stays.** Without the profile, the operator holds exactly the secrets that every coordinator holds. Members cannot
tell the operator from the thief of a coordinator, so any recovery from those secrets serves the thief too. Recovery needs
a secret that is kept elsewhere. A second key, or shares among the coordinators, would be a new trust model and a new form
of key change, which members of 0.5.0 would refuse; it was not built. An offline copy of the profile, renewed after each
rotation, is that secret today.

**Test.** `TestKeysCanBeRotatedAfterTheLossOfTheOperatorsProfile`, an expected failure.
