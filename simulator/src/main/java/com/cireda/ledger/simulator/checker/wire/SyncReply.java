package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.simulator.history.Body;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reply to a sync: status 200, 202 or a 409 problem with its {@code code}. */
public record SyncReply(
    @Timestamp long systemTime,
    @Nullable Long acknowledgedThrough,
    @Nullable String code,
    List<Verdict> results,
    @JsonDeserialize(contentAs = Envelope.class) List<ReceivedPackage> packages,
    List<SyncRequest.HeldPackage> recalls,
    @Nullable Download download,
    @Nullable Integer unavailableCount) {
  /**
   * What only an incremental reply has.
   *
   * @param issuedCount the packages that it sends instead of renewing them
   * @param missingCount those of them that its truncation lost
   * @param noticePackages the packages that its notices cite
   */
  public record Download(
      int issuedCount,
      int missingCount,
      boolean hasAccess,
      List<SyncRequest.HeldPackage> noticePackages) {
    void writeTo(BinaryWriter output) {
      output
          .writeNumber(issuedCount)
          .writeNumber(missingCount)
          .writeBoolean(hasAccess)
          .writeList(noticePackages, SyncRequest.HeldPackage::writeTo);
    }

    static Download readFrom(BinaryReader input) {
      return new Download(
          input.readInt(),
          input.readInt(),
          input.readBoolean(),
          input.readList(SyncRequest.HeldPackage::readFrom));
    }
  }

  public boolean isIncremental() {
    return download != null;
  }

  /**
   * Whether a notice or a conflict of this incremental reply to {@code request} cites {@code item}.
   */
  public boolean citesPackage(SyncRequest.HeldPackage item, SyncRequest request) {
    return download != null
        && (download.noticePackages().contains(item)
            || request.actions().stream()
                .anyMatch(action ->
                    item.memberId().equals(action.memberId())
                        && item.packageId().equals(action.packageId())
                        && isConflict(action.sequence())));
  }

  private boolean isConflict(long sequence) {
    return results.stream()
        .anyMatch(result -> result.sequence() == sequence && result.outcome().equals("conflict"));
  }

  /** A flattened JWS. */
  public record Envelope(@JsonProperty("protected") String header, String payload, String signature)
      implements ReceivedPackage {}

  public static SyncReply parse(Body.Format format, byte[] content) {
    return switch (format) {
      case JSON -> Json.parse(content, SyncReply.class);
      case COMPACT -> CompactSync.parseReply(content, received -> received);
      case CONDENSED -> readCondensed(new BinaryReader(content));
    };
  }

  public static long parseSystemTime(Body.Format format, byte[] content) {
    return format == Body.Format.CONDENSED
        ? new BinaryReader(content).readLong()
        : parse(format, content).systemTime;
  }

  /** Like {@link #parse}, but faster: every package is a {@link PackageSummary}. */
  public static SyncReply summarize(Body body) {
    return switch (body.format()) {
      case JSON -> JsonReplyScanner.summarizeReply(body.decode());
      case COMPACT -> CompactSync.parseReply(body.decode(), CompactPackage::toSummary);
      case CONDENSED -> parse(body.format(), body.decode());
    };
  }

  /** The same for a result of {@link KnownContent#expandIncremental}. */
  public static SyncReply summarize(Wire.IncrementalReply expanded) {
    return CompactSync.convertReply(expanded, CompactPackage::toSummary);
  }

  /** Requires a result of {@link #summarize}. */
  public List<PackageSummary> listSummaries() {
    return packages.stream().map(PackageSummary.class::cast).toList();
  }

  /** Requires a result of {@link #summarize} with status 200. */
  public Body toCondensedBody() {
    var output = new BinaryWriter();
    output
        .writeNumber(systemTime)
        .writeNumber(Objects.requireNonNull(acknowledgedThrough, "acknowledgedThrough"))
        .writeList(
            results,
            (result, _) ->
                output
                    .writeNumber(result.sequence() - acknowledgedThrough)
                    .writeString(result.outcome())
                    .writeString(result.reason())
                    .writeNumber(result.systemTime() - systemTime))
        .writeList(listSummaries(), PackageSummary::writeTo)
        .writeList(recalls, SyncRequest.HeldPackage::writeTo)
        .writeNullable(download, Download::writeTo);
    return Body.of(Body.Format.CONDENSED, output.toByteArray()).compress();
  }

  private static SyncReply readCondensed(BinaryReader input) {
    long time = input.readLong();
    long cursor = input.readLong();
    return new SyncReply(
        time,
        cursor,
        null,
        input.readList(_ ->
            new Verdict(
                cursor + input.readLong(),
                input.readString(),
                input.readNullableString(),
                time + input.readLong())),
        input.readList(PackageSummary::readFrom),
        input.readList(SyncRequest.HeldPackage::readFrom),
        input.readNullable(Download::readFrom),
        null);
  }
}
