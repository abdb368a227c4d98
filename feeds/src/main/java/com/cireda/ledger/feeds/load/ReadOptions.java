package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import java.nio.charset.Charset;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How to read a source's input.
 *
 * @param enroll whether to create a member for each unknown patient
 */
public record ReadOptions(
    Charset charset, Mapping mapping, @Nullable String dateFormat, boolean enroll) {
  FeedReader createReader(
      Format format,
      SourceSession session,
      References references,
      boolean lineDelimited,
      @Nullable Instant exportedAt) {
    return switch (format) {
      case FHIR ->
          new FhirReader(
              references, lineDelimited, session.source().kind().equals("claims"), exportedAt);
      case HL7V2 -> new Hl7Reader(session.getZone());
      case CSV -> new DelimitedReader(mapping, dateFormat, session.getZone());
    };
  }
}
