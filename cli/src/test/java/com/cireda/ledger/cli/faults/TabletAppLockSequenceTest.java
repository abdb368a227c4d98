package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.web.BrowserRunner;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TabletAppLockSequenceTest {
  @Test
  void countsAndResendsActionsWhileLocked() throws Exception {
    BrowserRunner.runFaultFile("locked-faults", Map.of());
  }
}
