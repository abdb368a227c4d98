# ZC9: A home scale's daily weights replaced each other

**Who found it:** a model tester, on a cluster.

**How it showed:** Of five daily weights with one OBR-3 and OBX-11 `R`, only the last was effective, and the gain raised no alert or item. With `F`, all stayed and four were disputed.

**Cause:** `InstanceMatcher` took any provisional row within 7 days for a later stage of a provisional record.

**Fix:** Two provisional values with different times are one record only if they are texts with one OBR-7, or have one value within 14 hours. Otherwise both stay, disputed as two finals would be. In a `home` source, which has no specimens, each time is a record of its own and opens no item.

**Cost:** A preliminary result that changes both its time and its number needs a steward.

**Stored by 0.4.0:** The upgrade alone does not restore the replaced readings, because it reads no chart for them. Importing them again does: `InstanceDirectory` removes the instance of a provisional value that another observation replaced, so its row is filed as new input.

**Test:** `RecordHistoriesTest#eachReadingOfAHomeDeviceIsARecord` and `withdrawal-histories.txt`, and `ReadingsAfterUpgradeTest`, all seen to fail.
