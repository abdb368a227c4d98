package com.cireda.ledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.google.common.base.Splitter;
import com.google.common.graph.Traverser;
import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import picocli.CommandLine;

@Order(SharedCluster.BEFORE_START)
class MainTest {
  @Test
  void everyCommandHasHelpAndReportsAUsageError() {
    for (CommandLine command :
        Traverser.<CommandLine>forTree(parent -> parent.getSubcommands().values())
            .breadthFirst(Main.createCommandLine())) {
      String name = command.getCommandSpec().qualifiedName();
      if (!command.getCommandSpec().helpCommand()) {
        assertThat(runWithOption(name, "--help").requireSuccess().output())
            .contains("Usage: " + name);
        assertThat(runWithOption(name, "--no-such-option").exitCode()).as(name).isEqualTo(2);
      }
    }
  }

  private static CommandResult runWithOption(String qualifiedName, String option) {
    return CommandResult.runCommand(
        Splitter.on(' ').splitToStream(qualifiedName + " " + option).skip(1).toArray());
  }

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
