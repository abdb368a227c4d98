package com.cireda.ledger.server.archive;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** The objects under {@code s3://BUCKET[/PREFIX][?region=REGION&endpoint=URL]}. */
final class S3ObjectStore implements ObjectStore {
  private final S3Client client;
  private final String bucket;
  private final String keyPrefix;

  S3ObjectStore(URI url) {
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
            .httpClientBuilder(UrlConnectionHttpClient.builder())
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
    var _ =
        sendRequest(
                name,
                () ->
                    client.putObject(
                        request -> request.bucket(bucket).key(keyPrefix + name),
                        RequestBody.fromBytes(content)))
            .orElseThrow();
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
                if (expired.isEmpty()) {
                  break;
                }
                deleteObjects(expired);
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

  /** Returns nothing if the object does not exist. */
  private <T> Optional<T> sendRequest(String name, Supplier<T> request) throws IOException {
    try {
      return Optional.of(request.get());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (SdkException e) {
      throw new IOException(
          "the request for s3://%s/%s%s failed: %s"
              .formatted(bucket, keyPrefix, name, e.getMessage()),
          e);
    }
  }
}
