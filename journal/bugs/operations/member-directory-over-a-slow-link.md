# A site or operator gets no large directory over a slow link

**Found by** a developer (a model), and reproduced by an independent tester of 0.6.0 (a model).

**Symptom.** With a directory of 1.1 MB and a link of 1 Mbit/s, `rotate-keys` failed with `context deadline exceeded`, and
`site status` advised allowing outbound TCP to the coordinators (2 of 2 runs). `suspend` and `members` worked. With a tenth of
that directory, neither error occurred.

**Cause.** `rpc.Client.GetDirectory` allows 5 s for an attempt, and each retry starts again.
[Servers](large-directory-over-a-slow-link.md) use an idle timeout instead.

**Fix.** Open.

**Test.** `TestMemberGetsTheDirectoryOverASlowLink` is expected to fail.
