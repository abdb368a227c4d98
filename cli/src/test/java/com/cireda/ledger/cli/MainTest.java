package com.cireda.ledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Order(SharedCluster.BEFORE_START)
class MainTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs /dev/full")
  void commandFailsIfItsOutputCannotBeWritten() throws Exception {
    Process process =
        JavaProcesses.createBuilder(List.of(), List.of("--help"))
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(process.errorReader().lines()).contains("cireda: cannot write to standard output");
    assertThat(process.waitFor()).isOne();
  }
}
