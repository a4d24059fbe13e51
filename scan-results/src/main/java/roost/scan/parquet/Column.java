package roost.scan.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;
import static org.apache.parquet.schema.Type.Repetition.OPTIONAL;
import static org.apache.parquet.schema.Type.Repetition.REQUIRED;

import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The columns, in their order. */
enum Column {
  PHENO(REQUIRED, BINARY),
  CHROM(REQUIRED, BINARY),
  POS(REQUIRED, INT64),
  ID(REQUIRED, BINARY),
  REF(REQUIRED, BINARY),
  ALT(REQUIRED, BINARY),
  A1(REQUIRED, BINARY),
  OBS_CT(REQUIRED, INT32),
  BETA(OPTIONAL, DOUBLE),
  SE(OPTIONAL, DOUBLE),
  T_STAT(OPTIONAL, DOUBLE),
  Z_STAT(OPTIONAL, DOUBLE),
  LOG10P(OPTIONAL, DOUBLE),
  A1_FREQ(OPTIONAL, DOUBLE),
  MAC(REQUIRED, DOUBLE),
  NOTE(REQUIRED, BINARY),
  END(OPTIONAL, INT64),
  CASE_CT(OPTIONAL, INT32),
  A1_CASE_CT(OPTIONAL, DOUBLE),
  PROVISIONAL_REF(REQUIRED, BINARY),
  INFO(OPTIONAL, DOUBLE);

  static final MessageType SCHEMA = schema(true);

  private final Type.Repetition repetition;
  private final PrimitiveTypeName type;

  Column(Type.Repetition repetition, PrimitiveTypeName type) {
    this.repetition = repetition;
    this.type = type;
  }

  static MessageType schema(boolean withInfo) {
    return new MessageType(
        "scan",
        Stream.of(values())
            .filter(column -> withInfo || column != INFO)
            .map(Column::field)
            .toList());
  }

  private Type field() {
    return Types.primitive(type, repetition)
        .as(type == BINARY ? LogicalTypeAnnotation.stringType() : null)
        .named(name());
  }

  /** Earlier releases wrote fewer, and INFO is written only if asked for. */
  boolean isIn(FileMetaData footer) {
    return footer.schema.stream().anyMatch(element -> element.name.equals(name()));
  }

  ColumnDescriptor descriptor() {
    return SCHEMA.getColumnDescription(new String[] {name()});
  }
}
