package com.cireda.ledger.cli.simulate;

import com.cireda.ledger.cli.common.CommandLineFactory;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.simulator.cluster.Launcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the simulator's commands in this process, and its children on this JDK and class path.
 *
 * @param commonJvmOptions options of every child
 */
public record CommandLauncher(CommandLineFactory commands, List<String> commonJvmOptions)
    implements Launcher {
  @Override
  public ProcessBuilder createBuilder(List<String> jvmOptions, List<String> arguments)
      throws IOException {
    return JavaProcesses.createBuilder(
        Stream.concat(commonJvmOptions.stream(), jvmOptions.stream()).toList(), arguments);
  }

  @Override
  public void runCommand(List<String> arguments) throws IOException {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    String[] array = arguments.toArray(String[]::new);
    if (commands.createParser(array).setOut(writer).setErr(writer).execute(array) != 0) {
      throw new IOException(
          "%s failed: %s".formatted(String.join(" ", arguments), output.toString().strip()));
    }
  }
}
