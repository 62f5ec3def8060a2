package io.causalkv.backup.repository;

import java.util.List;

/** Lists the files of a {@link Segment}. It has no keys, so it may be stored outside their regions. */
public record SegmentIndex(List<DataFile> files) {}
