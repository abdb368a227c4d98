package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.TextEnd;
import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.fhir.BulkManifest;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import com.cireda.ledger.feeds.load.ImportPlan.InputFile;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * How to read a source's input.
 *
 * @param encoding null for UTF-8, or for what an HL7 message declares
 * @param fhirBase the base URL of the source's own FHIR server
 * @param enroll whether to create a member for each unknown patient
 * @param confirmPatient whether a steward vouches for demographics that contradict the member's
 */
public record ReadOptions(
    @Nullable Charset encoding,
    Mapping mapping,
    @Nullable String dateFormat,
    @Nullable String fhirBase,
    boolean enroll,
    boolean confirmPatient) {
  /** Returns the charset in which to open input for {@link #createReader}. */
  public Charset getCharset(Format format) {
    return encoding != null
        ? encoding
        : format == Format.HL7V2 ? StandardCharsets.ISO_8859_1 : StandardCharsets.UTF_8;
  }

  ReadOptions withEncoding(Charset charset) {
    return new ReadOptions(charset, mapping, dateFormat, fhirBase, enroll, confirmPatient);
  }

  FeedReader createReader(
      InputFile file, SourceSession session, References references, TextEnd end) {
    return new ClockedReader(createFormatReader(file, session, references, end), session.clock());
  }

  private FeedReader createFormatReader(
      InputFile file, SourceSession session, References references, TextEnd end) {
    BulkManifest manifest = file.manifest();
    return switch (file.format()) {
      case FHIR ->
          new FhirReader(
              references
                  .addBaseUrl(manifest == null ? null : manifest.baseUrl())
                  .addBaseUrl(fhirBase),
              file.lineDelimited(),
              session.isClaims(),
              manifest == null ? null : manifest.transactionTime(),
              session.getZone());
      case HL7V2 -> new Hl7Reader(session.getZone(), encoding == null, end);
      case CSV ->
          new DelimitedReader(
              mapping,
              dateFormat,
              session.getZone(),
              session.isClaims(),
              end,
              new MappingVersions(session, mapping));
    };
  }
}
