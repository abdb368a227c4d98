<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.cireda.ledger</groupId>
    <artifactId>cireda-ledger</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>cireda-store</artifactId>
  <description>RocksDB storage</description>

  <dependencies>
    <dependency>
      <groupId>com.cireda.ledger</groupId>
      <artifactId>cireda-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.cireda.ledger</groupId>
      <artifactId>cireda-io</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>${rocksdb.version}</version>
    </dependency>
    <dependency>
      <groupId>com.cireda.ledger</groupId>
      <artifactId>cireda-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
