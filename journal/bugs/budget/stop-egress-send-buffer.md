# A batch kept leaving the site after `site stop-egress` had succeeded

Found by a tester (a model).

**Symptom.** Behind a slow proxy, 576 KB left during the 18 s after the command exited with 0.

**Cause.** The guard closed its sockets gracefully, so the kernel still sent their buffers.

**Fix.** The guard sets `SO_LINGER` to 0 when it dials. Every close then discards the buffer, whether by the guard, a
canceled request or the process's exit.

**Cost.** Proxies and firewalls see a site's connections end with a reset.

**Test.** `TestCloseDiscardsTheSendBuffer`.
