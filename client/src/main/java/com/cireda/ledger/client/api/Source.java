package com.cireda.ledger.client.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A source's configuration. Null fields keep their values, or take the server's defaults.
 *
 * @param completeExports whether its Bulk Data exports have no filter that their manifests omit
 * @param unterminatedFiles whether its complete files end without a line break
 * @param acknowledgedMllp whether its MLLP senders resend every message until it is acknowledged
 */
public record Source(
    String kind,
    @Nullable Duration maxLag,
    @Nullable String scope,
    @Nullable String timeZone,
    @Nullable Boolean completeExports,
    @Nullable Boolean unterminatedFiles,
    @Nullable Boolean acknowledgedMllp) {
  /** Creates a configuration that declares nothing about the source's deliveries. */
  public Source(
      String kind, @Nullable Duration maxLag, @Nullable String scope, @Nullable String timeZone) {
    this(kind, maxLag, scope, timeZone, null, null, null);
  }

  public static Source of(String kind) {
    return new Source(kind, null, null, null);
  }
}
