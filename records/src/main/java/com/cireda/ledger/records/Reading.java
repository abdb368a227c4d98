package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;

/**
 * A fact that the rows make effective.
 *
 * @param key identifies the reading among those of its rows
 * @param fact has the record id that the source sent, and no revision
 * @param seedId the id of the stored record that the reading continues, or empty text
 */
public record Reading(String key, Fact fact, String seedId) {}
