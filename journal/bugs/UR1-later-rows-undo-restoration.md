# UR1: The other record's later rows undid a restoration

**How it showed:** The upgrade restored a result that another patient's had replaced. That patient's correction hid it again or kept the scan
from finding it, and repeats in one order stored it twice. Two draws of one patient, and posted FHIR resources, failed alike.

**Cause:** The restoration was a variant under the shared id, so it belonged to the other result's record. The scan also skipped each record with a revision after the upgrade.

**Fix:** An HL7 result is restored under the separate id that its repeat would get, one second below its own revision (two days for 0.1.0), so any row of its source replaces it.
Two draws get separate ids when the first row or the scan reaches their number. A FHIR resource keeps its id, because rows without an instance could not find another, and the
directory records that the two patients do not withdraw each other. The scan judges a withdrawn record by its first withdrawal.

The scan had also ignored one patient's draws that were more than 14 hours apart, so a standing order of 0.2.0 kept only its last result until it was imported again.
They are now restored too, without an item if there are three or more and none was changed.

**Test:** `LossAfterUpgradeTest`, with every order of the scan, repeats, corrections and a deletion.
