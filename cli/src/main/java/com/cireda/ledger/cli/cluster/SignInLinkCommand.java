package com.cireda.ledger.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a one-time link to a web application. */
@Command(
    name = "sign-in-link",
    description =
        "Prints a link that signs a registered user or device in, once and within 15 minutes.")
public final class SignInLinkCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private ClusterOption cluster;

  @ArgGroup(multiplicity = "1")
  private Subject subject = new Subject();

  @Option(
      names = "--origin",
      paramLabel = "URL",
      description = "The link's scheme, host and port (default: those of the first node).")
  private @Nullable URI origin;

  private static final class Subject {
    @Option(names = "--user", paramLabel = "ID", description = "Opens the console as this user.")
    private @Nullable String userId;

    @Option(
        names = "--device",
        paramLabel = "ID",
        description = "Opens the tablet app as this device.")
    private String deviceId = "";
  }

  @Override
  public Integer call() throws IOException {
    URI base =
        Objects.requireNonNullElse(origin, cluster.readConnection().nodes().getFirst().url());
    Map<String, String> body =
        subject.userId == null
            ? Map.of("kind", "device", "id", subject.deviceId)
            : Map.of("kind", "user", "id", subject.userId);
    try (var client = cluster.connectToAll()) {
      String link = client.sendRequest("POST", "/v1/sign-in-codes", body).required("link").asText();
      command.commandLine().getOut().println(base.resolve(link));
    }
    return 0;
  }
}
