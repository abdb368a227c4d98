# OPS6: The status kept asking a removed node

**Who found it.** A model tester.

**How it showed.** On several machines, `cluster status` exited with 1 for good after `nodes remove`.

**Cause.** Only a local cluster rewrote `cluster.json`, and `cluster configure` lists every host, because a host's position is its id.

**Fix.** `nodes remove` leaves the file `removed` in the node's directory, which `nodes add` deletes. `cluster.json` omits such nodes.

**Test.** `RemoteNodesTest#aNodeIsAddedDrainedAndRemoved`.
