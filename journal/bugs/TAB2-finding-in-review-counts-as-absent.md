# TAB1, TAB2, RD39: A finding in review counted as absent or as certain

**Who found it:** a model tester in the browser, and a model reviewer (RD39).

**How it showed:** An allergy that was recorded offline across a merge left every tablet saying "No allergy is recorded", unflagged (TAB2). After a split, the holder of a disputed allergy showed it unmarked, with a complete section (TAB1). A disputed weight made `metformin-renal` `cannotAssess` on the other side (RD39).

**Cause:** A conflict wrote nothing to any chart. A split's markers had only the finding's type, and the holder's marker flagged no section.

**Fix:** Every action on a finding that awaits review writes markers (`FindingMarkers`) in its own entry. The member's partition writes its own. The gateway refers the action to the other members that merges and splits lead to, and claims them all, so that a concurrent change voids the entry. A marker carries its finding, and `DisputedFacts` flags only the rules whose outcome or support that finding would change. The tablet app marks such findings in the banner, the list and the evidence.

**Cost:** A sync with a finding claims its member. If the member was merged away or split since the package, the gateway first reads that package's event; while that partition is halted, the request's actions wait. A member with such markers is indexed again at each evaluation.

**Stored by 0.4.0:** The open reviews reveal such findings. After the upgrade, `EarlierFindings` adds their markers in the background. The markers of earlier splits keep flagging by type, and flag every section of the holder.

**Test:** `FindingReviewTest`, `FindingPropertiesTest`, `SimulationTest` and `findings.test.ts`.
