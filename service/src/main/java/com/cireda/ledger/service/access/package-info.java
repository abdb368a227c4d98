/** Sources, devices, users and their credentials. */
@NullMarked
package com.cireda.ledger.service.access;

import org.jspecify.annotations.NullMarked;
