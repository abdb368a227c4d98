# O8: 0.1.0 refused the definition after an upgrade

**Who found it.** A model tester.

**How it showed.** Its restore failed on the setting `historyId`.

**Cause.** The upgrade pinned the derived id in `definition.json`, so that a new secret would not change it.

**Fix.** That id is pinned in the file `history-id`. A definition that 0.2.0 or a growth has rewritten keeps the setting.

**Test.** `ConfigureCommandTest.derivedHistoryIdIsKeptOutsideTheDefinition`.
