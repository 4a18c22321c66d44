# A member that was idle during a replacement of the coordinators never connected again

**Found by:** independent testers of the operator's tools and of the clients (models).

**Symptom.** A storage node, an auditor or a site dialed only removed addresses. A reader that had also missed a key
retirement could not read its pinned version.

**Cause.** The coordinators were the only source of their own addresses for a member without a valid certificate, and
for every role but readers.

**Fix.** Each profile keeps `storage-nodes.json`. While no coordinator names a leader, the client asks a storage node
(`list-coordinator-addresses`, which needs no certificate), and saves only the list that the leader then gives. The
first attempt tied this to the election watcher, which ends between two retries, so it rarely ran. Recording a storage
node's copy of the directory was rejected, because that would let one node rewrite the others' profiles.

**Tests:** `TestIdleMembersFindReplacedCoordinators`.
