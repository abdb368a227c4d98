package com.cireda.ledger.testing;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * SeaweedFS on the loopback interface, with one bucket. This JVM has its credentials until it is
 * closed.
 */
public final class S3Server implements AutoCloseable {
  private final List<ReservedPort> ports = new ArrayList<>();
  private final Process process;
  private final URI endpoint;

  public S3Server(Path directory) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Executables.findOrSkipTest("weed").toString(),
                "server",
                "-s3",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-s3.ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=32",
                "-s3.port.iceberg=0"));
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of("port", "port.grpc")) {
        ports.add(new ReservedPort());
        command.add("-%s.%s=%d".formatted(service, option, ports.getLast().getNumber()));
      }
    }
    endpoint = URI.create("http://127.0.0.1:" + ports.getFirst().getNumber());
    String secret = UUID.randomUUID().toString();
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", secret);
    var builder =
        new ProcessBuilder(command)
            .directory(Files.createDirectories(directory).toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile());
    builder
        .environment()
        .putAll(Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", secret));
    process = builder.start();
  }

  /** Returns an archive URL in the new bucket. */
  public String createBucket() {
    try (S3Client client = createClient()) {
      new Polling(Duration.ofMillis(500), Duration.ofMinutes(1))
          .waitUntil(
              "SeaweedFS creates the bucket",
              () -> {
                try {
                  client.createBucket(request -> request.bucket("backups"));
                  return true;
                } catch (SdkException _) {
                  return false;
                }
              });
    }
    return "s3://backups/ledger?endpoint=" + endpoint;
  }

  /** Whether the archive at the URL of {@link #createBucket} has the object {@code name}. */
  public boolean hasObject(String name) {
    try (S3Client client = createClient()) {
      return client
          .listObjectsV2(request -> request.bucket("backups").prefix("ledger/" + name))
          .hasContents();
    }
  }

  public byte[] readObject(String name) {
    try (S3Client client = createClient()) {
      return client
          .getObjectAsBytes(request -> request.bucket("backups").key("ledger/" + name))
          .asByteArray();
    }
  }

  /** Deletes the object if {@code content} is null. */
  public void replaceObject(String name, byte @Nullable [] content) {
    try (S3Client client = createClient()) {
      if (content == null) {
        client.deleteObject(request -> request.bucket("backups").key("ledger/" + name));
      } else {
        client.putObject(
            request -> request.bucket("backups").key("ledger/" + name),
            RequestBody.fromBytes(content));
      }
    }
  }

  private S3Client createClient() {
    return S3Client.builder()
        .region(Region.US_EAST_1)
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .credentialsProvider(SystemPropertyCredentialsProvider.create())
        .build();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ports.forEach(ReservedPort::close);
    System.clearProperty("aws.accessKeyId");
    System.clearProperty("aws.secretAccessKey");
  }
}
