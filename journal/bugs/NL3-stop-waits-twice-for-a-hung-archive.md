# NL3: A stop waited twice for a hung archive

**Who found it.** A model tester, once; a model repeated it with a FIFO as the archive's `head`.

**How it showed.** SIGTERM took 20.5 s on an idle node, of the 30 s after which `cluster stop` kills it.

**Cause.** The stop waited 10 s for the archive's writer, and then 10 s for the read of the head at the start.

**Fix.** That read changes nothing, so the stop waits only 1 s for it. The same stop took 11.5 s.

**Cost.** None known.

**Test.** None, because only a duration shows it.
