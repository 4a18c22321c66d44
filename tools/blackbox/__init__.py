"""A client and history checker for Cirrus, written from its documentation alone."""
