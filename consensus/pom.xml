<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-consensus</artifactId>
  <description>A key-value store replicated with Ratis over RocksDB</description>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-folders</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
      <version>3.3.0</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
      <version>3.3.0</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>11.8.1</version>
      <classifier>linux64</classifier>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.20</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
