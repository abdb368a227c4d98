package com.cireda.ledger.service.access;

import com.cireda.ledger.model.Source;
import java.util.List;

/**
 * What a request states about a source.
 *
 * @param source with defaults in the omitted fields, for a source that is new
 * @param omittedFieldNumbers the fields that keep an existing source's values
 */
public record SourcePatch(Source source, List<Integer> omittedFieldNumbers) {
  Source mergeWith(Source existing) {
    Source.Builder merged = source.toBuilder();
    for (int number : omittedFieldNumbers) {
      var field = Source.getDescriptor().findFieldByNumber(number);
      merged.setField(field, existing.getField(field));
    }
    return merged.build();
  }
}
