# On a stalled disk, `stop-egress` hung and the site kept sending

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** The command printed nothing for 45 s, while a batch left each second.

**Cause.** It saved the mode before it told the agent, and its timeout began after that.

**Fix.** It tells the agent first, and the timeout covers every step. An agent also starts on a full disk now: it leaves its control file behind,
without a port, and overwrites it in place. Starting without that file would have put the agent out of the reach of `stop-egress`.

**Test.** `TestStopEgressDisconnectsTheAgentWhileTheDiskIsStalled`.
