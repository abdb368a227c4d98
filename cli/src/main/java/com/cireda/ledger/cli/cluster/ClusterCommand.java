package com.cireda.ledger.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Runs a cluster on this machine, or configures one for several machines.",
    subcommands = {
      StartCommand.class,
      StatusCommand.class,
      StopCommand.class,
      ConfigureCommand.class,
      NodesCommand.class,
      BackupCommand.class,
      ArchiveCommand.class,
      RestoreCommand.class
    })
public final class ClusterCommand {}
