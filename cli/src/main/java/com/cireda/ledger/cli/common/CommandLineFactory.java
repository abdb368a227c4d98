package com.cireda.ledger.cli.common;

import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** The root command, through which a subcommand runs another one in its own process. */
@FunctionalInterface
public interface CommandLineFactory {
  static CommandLineFactory of(CommandSpec subcommand) {
    return (CommandLineFactory) subcommand.root().userObject();
  }

  CommandLine createParser(String... arguments);
}
