# `site status` was ready while the running site had an old profile

An independent tester of the clients (a model) followed the advice to set `proxy`, and redeemed a `--new-key` invitation, each at a
running site. `site status` then exited with 0, and the site could not publish.

**Cause.** The status checks the profile on disk, and the agent kept the one that it had loaded.

**Fix.** The agent compares the two whenever it applies the mode: four times a second, and when the status asks. It starts
a new session for another proxy or key, and for a certificate that replaces an expired or retired one. It adopts an edited
coordinator list in place. Its own renewals, and files that it cannot read, leave the session alone.

**Cost.** Two more small file reads in each poll. A reconnection cancels the publishes in progress, which can be repeated.

**Tests.** `TestAgentFollowsAnEditedProfile`, `TestAgentFollowsAJoinWithANewKey`, `TestSessionOutlivesAnUnreadableProfile`.
