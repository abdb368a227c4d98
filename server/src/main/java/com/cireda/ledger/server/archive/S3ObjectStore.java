package com.cireda.ledger.server.archive;

import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** The objects under {@code s3://BUCKET[/PREFIX][?region=REGION&endpoint=URL]}. */
final class S3ObjectStore implements ObjectStore {
  /** For a request that transfers no byte. A slow one has no timeout. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final Duration stallTimeout;
  private final S3Client client;
  private final String bucket;
  private final String keyPrefix;

  S3ObjectStore(URI url) {
    this(url, STALL_TIMEOUT);
  }

  S3ObjectStore(URI url, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    Map<String, String> parameters =
        url.getQuery() == null
            ? Map.of()
            : Splitter.on('&').withKeyValueSeparator('=').split(url.getQuery());
    if (url.getAuthority() == null
        || !Set.of("region", "endpoint").containsAll(parameters.keySet())) {
      throw new IllegalArgumentException(
          "the archive's URL must have the form s3://BUCKET[/PREFIX][?region=REGION&endpoint=URL]");
    }
    bucket = url.getAuthority();
    keyPrefix = (url.getPath() + '/').replaceAll("/+", "/").substring(1);
    var builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(stallTimeout))
            // Some stores refuse a deletion of several objects without Content-MD5.
            .addPlugin(LegacyMd5Plugin.create())
            // SeaweedFS refuses some checksums in trailers. Decryption verifies each object.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .region(Region.of(parameters.getOrDefault("region", "us-east-1")))
            .credentialsProvider(
                AwsCredentialsProviderChain.of(
                    SystemPropertyCredentialsProvider.create(),
                    EnvironmentVariableCredentialsProvider.create()));
    if (parameters.containsKey("endpoint")) {
      builder.endpointOverride(URI.create(parameters.get("endpoint"))).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    var lastReadNanos = new AtomicLong(System.nanoTime());
    RequestBody body =
        RequestBody.fromContentProvider(
            () ->
                new ByteArrayInputStream(content) {
                  @Override
                  public synchronized int read(byte[] buffer, int offset, int length) {
                    lastReadNanos.set(System.nanoTime());
                    return super.read(buffer, offset, length);
                  }

                  // The inherited method would write the content without a read.
                  @Override
                  public synchronized long transferTo(OutputStream output) throws IOException {
                    return ByteStreams.copy(this, output);
                  }
                },
            content.length,
            "application/octet-stream");
    var _ =
        sendRequest(
                name,
                () ->
                    client.putObject(request -> request.bucket(bucket).key(keyPrefix + name), body),
                () -> System.nanoTime() - lastReadNanos.get() > stallTimeout.toNanos())
            .orElseThrow(() -> new IOException("the store refused " + name + " with NoSuchKey"));
  }

  @Override
  public Optional<byte[]> findObject(String name) throws IOException {
    return sendRequest(
        name,
        () ->
            client
                .getObjectAsBytes(request -> request.bucket(bucket).key(keyPrefix + name))
                .asByteArrayUnsafe());
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    return sendRequest(
            name, () -> client.headObject(request -> request.bucket(bucket).key(keyPrefix + name)))
        .isPresent();
  }

  @Override
  public List<String> listAfter(String directory, String afterName) throws IOException {
    return sendRequest(
            directory,
            () ->
                client
                    .listObjectsV2Paginator(request ->
                        request
                            .bucket(bucket)
                            .prefix(keyPrefix + directory + '/')
                            .startAfter(keyPrefix + afterName))
                    .contents()
                    .stream()
                    .map(object -> object.key().substring(keyPrefix.length()))
                    .filter(name -> name.compareTo(afterName) > 0)
                    .sorted()
                    .toList())
        .orElse(List.of());
  }

  @Override
  public void deleteBefore(String directory, String namePrefix, String firstKept)
      throws IOException {
    String prefix = keyPrefix + directory + '/';
    var _ =
        sendRequest(
            directory,
            () -> {
              for (ListObjectsV2Response page :
                  client.listObjectsV2Paginator(
                      request -> request.bucket(bucket).prefix(prefix + namePrefix))) {
                List<ObjectIdentifier> expired =
                    page.contents().stream()
                        .filter(object -> object.key().compareTo(prefix + firstKept) < 0)
                        .map(object -> ObjectIdentifier.builder().key(object.key()).build())
                        .toList();
                if (!expired.isEmpty()) {
                  deleteObjects(expired);
                }
                if (expired.size() < page.contents().size()) {
                  break;
                }
              }
              return prefix;
            });
  }

  private void deleteObjects(List<ObjectIdentifier> objects) {
    List<S3Error> errors =
        client
            .deleteObjects(
                request -> request.bucket(bucket).delete(delete -> delete.objects(objects)))
            .errors();
    if (!errors.isEmpty()) {
      throw SdkException.create(errors.getFirst().toString(), null);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> Optional<T> sendRequest(String name, Supplier<T> request) throws IOException {
    return sendRequest(name, request, () -> false);
  }

  /**
   * Returns nothing if the object does not exist. A socket's timeout does not cover writes, and an
   * interrupt closes the socket only on a virtual thread, so the request runs on one.
   */
  private <T> Optional<T> sendRequest(String name, Supplier<T> request, BooleanSupplier isStalled)
      throws IOException {
    var task = new FutureTask<T>(request::get);
    Thread.ofVirtual().name("archive-request").start(task);
    String failure = "the request for s3://%s/%s%s failed: ".formatted(bucket, keyPrefix, name);
    try {
      while (!isStalled.getAsBoolean()) {
        try {
          return Optional.of(task.get(1, TimeUnit.SECONDS));
        } catch (TimeoutException _) {
          // The loop checks for a stall.
        }
      }
      throw new IOException(
          failure + "the store read nothing for " + stallTimeout.toSeconds() + " s");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof NoSuchKeyException) {
        return Optional.empty();
      }
      throw new IOException(failure + Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(failure + "interrupted", e);
    } finally {
      task.cancel(true);
    }
  }
}
