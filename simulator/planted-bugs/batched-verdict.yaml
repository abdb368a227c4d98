extends: visit-smoke
