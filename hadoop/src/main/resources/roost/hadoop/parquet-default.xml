<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <property>
    <name>spark.sql.parquet.output.committer.class</name>
    <value>roost.hadoop.ParquetCommitter</value>
  </property>
</configuration>
