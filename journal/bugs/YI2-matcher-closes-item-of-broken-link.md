# YI2: The matcher closed the item of a link that a concurrent edit had broken again

**Who found it:** a model tester, on a pre-release build of 0.5.0. FI3's fix caused it.

**How it showed:** One roster of 300 members restored their names, and the next one changed them again. For 0.9 s no link had an item, and a member read as clear.

**Cause:** The edit opened no item because one was open. Nothing ordered it against the entry that closed that item. Only the matcher's next task opened another.

**Fix:** An entry that relies on an open item claims its resolution, so the later of the two is planned again.

**Test:** `NeedlessDoubtTest.anEditThatRacesWithTheClosingOfAnItemFlagsItsLink`, in both orders.
