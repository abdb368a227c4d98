package com.cireda.ledger.service.view;

/**
 * A package as it was issued.
 *
 * @param signingKeyGeneration that of its issue or, once that key is unpublished, the oldest
 *     published one
 */
public record StoredPackage(PackageView view, int signingKeyGeneration) {}
