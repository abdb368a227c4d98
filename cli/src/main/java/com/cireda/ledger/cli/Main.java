package com.cireda.ledger.cli;

import com.cireda.ledger.cli.cluster.ClusterCommand;
import com.cireda.ledger.cli.cluster.NodeCommand;
import com.cireda.ledger.cli.cluster.SignInLinkCommand;
import com.cireda.ledger.cli.common.CommandLineFactory;
import com.cireda.ledger.cli.demo.DemoCommand;
import com.cireda.ledger.cli.feed.ImportCommand;
import com.cireda.ledger.cli.feed.MllpCommand;
import com.cireda.ledger.cli.feed.QuarantineCommand;
import com.cireda.ledger.cli.rules.RulesCommand;
import com.cireda.ledger.cli.rules.TerminologyCommand;
import com.cireda.ledger.cli.simulate.SimulateCommand;
import com.cireda.ledger.cli.simulate.SimulateWorkerCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** Entry point. The exit status is 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "cireda",
    description = "Cireda Ledger, a bitemporal ledger for clinical decision support.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class)
public final class Main implements CommandLineFactory {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          SignInLinkCommand.class,
          RulesCommand.class,
          TerminologyCommand.class,
          SimulateCommand.class,
          SimulateWorkerCommand.class,
          ImportCommand.class,
          MllpCommand.class,
          QuarantineCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    int exitCode = createCommandLine(arguments).execute(arguments);
    if (exitCode == CommandLine.ExitCode.OK && System.out.checkError()) {
      System.err.println("cireda: cannot write to standard output");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /**
   * Returns the parser that runs {@code arguments} in the calling process. It has only the
   * subcommand that they name, if any: building the others by reflection would slow every start of
   * a node.
   */
  public static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type ->
                type != CommandLine.HelpCommand.class
                    && arguments.length > 0
                    && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    var commandLine = new CommandLine(new Main());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  @Override
  public CommandLine createParser(String... arguments) {
    return createCommandLine(arguments);
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("cireda: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    return CommandLine.ExitCode.USAGE;
  }

  /** Prints one line for an I/O or input error. Any other exception keeps its stack trace. */
  private static int reportFailure(Exception exception, CommandLine command, ParseResult unused)
      throws Exception {
    Exception cause =
        exception instanceof UncheckedIOException e
            ? Objects.requireNonNull(e.getCause())
            : exception;
    String message =
        switch (cause) {
          case NoSuchFileException e -> "no such file or directory: " + e.getFile();
          case AccessDeniedException e -> "permission denied: " + e.getFile();
          case FileAlreadyExistsException e -> "file exists: " + e.getFile();
          case IOException _, IllegalArgumentException _ when cause.getMessage() != null ->
              cause.getMessage();
          default -> throw exception;
        };
    command.getErr().println("cireda: " + message);
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Cireda Ledger " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
