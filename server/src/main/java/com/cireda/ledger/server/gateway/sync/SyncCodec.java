package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.view.SyncReply;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one sync and renders its reply. For one thread at a time. */
public final class SyncCodec {
  /** Signing more would delay the event loop's other connections by several milliseconds. */
  public static final int MAX_EVENT_LOOP_PACKAGE_COUNT = 64;

  public static final int MAX_READ_NOTICE_COUNT = 500;

  private static final Pattern WEIGHT = Pattern.compile(";\\s*[qQ]=([01](?:\\.\\d*)?)");

  private final SigningKeyRing keyRing;
  private final VersionCache versions;
  private final SyncService.Request request;
  private final RenderedVersions rendered;
  private final BiFunction<SyncReply, SigningKey, Reply> renderer;
  private @Nullable CompactRequestReader reader;

  /** Parses {@code body}, which is JSON unless {@code contentType} is the compact one. */
  public SyncCodec(
      SigningKeyRing keyRing,
      VersionCache versions,
      @Nullable String contentType,
      @Nullable String accept,
      byte[] body) {
    this.keyRing = keyRing;
    this.versions = versions;
    List<Long> heldDigests = List.of();
    if (contentType != null && hasMediaType(contentType, CompactFormat.MEDIA_TYPE)) {
      reader = new CompactRequestReader(body);
      request = reader.decodeRequest();
      heldDigests = reader.getHeldDigests();
    } else {
      request = SyncJson.decodeRequest(body);
    }
    if (prefersCompact(accept)) {
      BundleWriter bundle = versions.createBundleWriter(heldDigests);
      rendered = bundle;
      renderer =
          (reply, key) ->
              Reply.ofBody(
                  CompactFormat.MEDIA_TYPE,
                  output -> CompactReplyWriter.writeReply(reply, bundle, key, output));
    } else {
      versions.recordJsonClient();
      AdviceWriter advice = versions.createWriter();
      rendered = advice;
      renderer =
          (reply, key) -> Reply.ofJson(json -> SyncJson.writeReply(json, reply, advice, key));
    }
  }

  /** Returns null unless the request asks for an incremental reply. */
  public @Nullable IncrementalSync findIncrementalSync(Ledger ledger, Request httpRequest) {
    return reader == null || reader.getIncremental() == null
        ? null
        : new IncrementalSync(ledger, keyRing, versions, httpRequest, request, reader);
  }

  public SyncService.Request getRequest() {
    return request;
  }

  public RenderedVersions getRenderedVersions() {
    return rendered;
  }

  public Reply createReply(SyncReply reply) {
    return renderer
        .apply(reply, keyRing.getKey(reply.signingKeyGeneration()))
        .withStatus(reply.complete() ? 200 : 202);
  }

  private static boolean prefersCompact(@Nullable String accept) {
    if (accept == null) {
      return false;
    }
    double weight = findWeight(accept, CompactFormat.MEDIA_TYPE);
    return weight > 0 && weight >= findWeight(accept, "application/json");
  }

  private static double findWeight(String accept, String mediaType) {
    for (String range : accept.split(",", -1)) {
      if (hasMediaType(range, mediaType)) {
        Matcher weight = WEIGHT.matcher(range);
        return weight.find() ? Double.parseDouble(weight.group(1)) : 1;
      }
    }
    return 0;
  }

  private static boolean hasMediaType(String value, String mediaType) {
    return value.split(";", 2)[0].strip().equalsIgnoreCase(mediaType);
  }
}
