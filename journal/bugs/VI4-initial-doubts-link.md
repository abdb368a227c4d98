# VI4: An initial at another source flags a link

**Who found it:** a model tester, on a build before 0.5.0. Release 0.4.0 does not have it.

**How it showed:** Peggy Tarrow was linked to the member Margaret Tarrow. Another source's M Tarrow, with the same number and birth date, flagged that link. So did Margaret NMN Tarrow
beside Margaret Ann Tarrow.

**Cause:** `AutomaticLinks.mayBeRelative` takes each unlinked `similar` name for a twin's, also an initial that fits the member, and NMN (no middle name) is read as a middle name.

**Fix:** That comparison reads an initial as the member's given name if it fits, and drops the words for no middle name. Another initial still flags.

**Test:** `NeedlessDoubtTest.onlyANameThatMayBeATwinsDoubtsALink`.
