package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class JvmThreadsTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void theThreadNamesOfThisJdkAreRecognized() throws IOException {
    assertThat(JvmThreads.listThreadIds())
        .isNotEmpty()
        .doesNotContain(ProcessHandle.current().pid());
  }
}
