<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <property>
    <name>mapreduce.outputcommitter.factory.scheme.roost</name>
    <value>roost.hadoop.CommitterFactory</value>
  </property>
</configuration>
