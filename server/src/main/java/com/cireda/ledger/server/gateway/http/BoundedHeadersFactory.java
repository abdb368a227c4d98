package com.cireda.ledger.server.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.concurrent.atomic.AtomicInteger;

/** Limits the number of fields, each of which takes about 100 bytes of heap however short it is. */
record BoundedHeadersFactory(DefaultHttpHeadersFactory validators, Runnable onCreated)
    implements HttpHeadersFactory {
  static final int MAX_FIELD_COUNT = 100;

  static TooLongHttpHeaderException createOverflow() {
    return new TooLongHttpHeaderException(
        "there are more than " + MAX_FIELD_COUNT + " header fields");
  }

  @Override
  public HttpHeaders newHeaders() {
    onCreated.run();
    var fieldCount = new AtomicInteger();
    return validators
        .withNameValidator(name -> {
          if (fieldCount.incrementAndGet() > MAX_FIELD_COUNT) {
            throw createOverflow();
          }
          validators.getNameValidator().validateName(name);
        })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
