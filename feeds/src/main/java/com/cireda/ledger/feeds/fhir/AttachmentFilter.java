package com.cireda.ledger.feeds.fhir;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * Reads the data of a Binary, DocumentReference or Media as empty. No rule uses it, and it may
 * exceed the heap.
 */
final class AttachmentFilter extends JsonParserDelegate {
  private static final Pattern DATA_POINTER =
      Pattern.compile("(.*/(resource|content|attachment))?/data");

  AttachmentFilter(JsonParser parser) {
    super(parser);
  }

  @Override
  public String getText() throws IOException {
    return ("data".equals(currentName())
            && DATA_POINTER.matcher(getParsingContext().pathAsPointer().toString()).matches())
        ? ""
        : super.getText();
  }
}
