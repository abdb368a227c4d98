package com.cireda.ledger.cli.web;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleIdentityTest {
  @Test
  void passesInChromium(@TempDir Path directory) throws Exception {
    BrowserRunner.runOnOwnNode("console-identity-browser", directory);
  }
}
